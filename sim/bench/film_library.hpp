#pragma once

#include "sim/bench/stores.hpp"
#include "sim/swarm/swarm_network.hpp"

namespace playhead::sim {

/// The films of a workload with their swarms. A part of a split run prepares only the films that it needs.
class FilmLibrary {
 public:
  using FilmIds = std::map<std::size_t, FilmId>;

  FilmLibrary(const Workload& workload, const Split& split, ReferenceOptions reference_options, Recorder& recorder);

  /// Hashes the film and adds its swarm, if this part runs that. Thread-safe for distinct films.
  void add_swarm(std::size_t film_index);
  /// Returns the ids of the films whose swarms have been added.
  FilmIds list_film_ids() const;
  /// Spares this part the hashing of the films of `ids`.
  void set_film_ids(const FilmIds& ids);
  /// Presaves the film and records `film`. It follows add_swarm(). Thread-safe for distinct films.
  void prepare_film(std::size_t film_index, const Presaver& presaver);

  const std::vector<ViewedFilm>& get_viewed_films() const { return viewed_films_; }
  /// The film that will need the most encoders.
  const FilmId& get_busiest_film() const { return viewed_films_.at(busiest_film_index_).id; }
  /// The viewers that this part runs.
  const std::vector<const ViewerSpec*>& get_local_viewers() const { return local_viewers_; }
  SwarmNetwork& get_swarms() { return swarms_; }
  /// Returns nullopt if another part runs the film's swarm.
  std::optional<SwarmIndex> find_swarm(std::size_t film_index) const { return films_[film_index].swarm; }
  /// These implement the members of ViewerEnvironment.
  std::optional<double> find_best_floor_s(std::size_t film_index, const RenditionId& rendition,
                                          Interval<double> range_s) const;
  std::function<Json()> observe_swarm(std::size_t film_index, const RenditionId& rendition, SegmentIndex index) const;
  std::function<bool()> make_download_probe(std::size_t film_index, SegmentRange segments) const;

 private:
  struct Film {
    std::vector<const ViewerSpec*> viewers;
    bool has_local_viewer = false;
    /// Both are absent if another part runs the swarm.
    std::optional<ReferenceFilm> reference;
    std::optional<SwarmIndex> swarm;
  };

  double compute_floor_s(const Film& film, const RenditionId& rendition, SegmentIndex index) const;
  bool needs_film(std::size_t film_index, const Presaver& presaver) const;
  /// Returns the source bytes that the fleet holds at the start. Of a kept film, these are only the bytes that its
  /// index and its viewers can depend on.
  ByteSet list_stored_source(std::size_t film_index, const ReferenceFilm& reference) const;

  const Workload& workload_;
  const Split& split_;
  ReferenceOptions reference_options_;
  Recorder& recorder_;
  std::size_t busiest_film_index_;
  std::vector<Film> films_;
  std::vector<ViewedFilm> viewed_films_;
  std::vector<const ViewerSpec*> local_viewers_;
  SwarmNetwork swarms_;
};

}  // namespace playhead::sim
