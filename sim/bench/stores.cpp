#include "sim/bench/stores.hpp"

#include "cluster/rendezvous.hpp"
#include "sim/history/parallel.hpp"

namespace playhead::sim {
namespace {

using TrackSegments = std::map<TrackKey, SegmentSet>;

void record_segments(Recorder& recorder, std::string_view event, std::size_t host_index, const TrackSegments& tracks) {
  for (const auto& [track, segments] : tracks) {
    recorder.record_event(
        event,
        {{"host_index", host_index}, {"film", track.film}, {"rendition", track.rendition}, {"segments", segments}});
  }
}

}  // namespace

void presave_film(const ViewedFilm& film, const ReferenceFilm& reference, const std::vector<FleetHost>& hosts,
                  bool is_isolated, Recorder& recorder) {
  std::vector<HostId> host_ids;
  std::map<HostId, std::size_t> host_indexes;
  for (const FleetHost& host : hosts) {
    host_indexes[host.id] = host_ids.size();
    host_ids.push_back(host.id);
  }
  const RendezvousHash rendezvous(host_ids);
  std::map<std::size_t, TrackSegments> saved;
  const auto presave = [&](const SegmentKey& key) {
    std::filesystem::path first_copy;
    for (const HostId& home : is_isolated ? host_ids : find_segment_homes(rendezvous, key)) {
      const std::filesystem::path& directory = hosts[host_indexes.at(home)].data_directory;
      const std::filesystem::path path = SegmentFiles(directory).get_path(key);
      if (first_copy.empty()) {
        presave_segment(directory, key, reference.make_segment(key.track.rendition, key.index));
        first_copy = path;
      } else {
        std::filesystem::create_directories(path.parent_path());
        std::filesystem::create_hard_link(first_copy, path);
      }
      saved[host_indexes.at(home)][key.track].insert(key.index);
    }
  };
  for (const auto& [rendition, segments] : film.presaved) {
    const TrackKey track{film.id, reference.get_profile(), rendition};
    for (const SegmentRange range : segments) {
      for (SegmentIndex index = range.begin; index < range.end; ++index) {
        presave({track, index});
      }
    }
  }
  for (const auto& [host_index, tracks] : saved) {
    record_segments(recorder, "presaved", host_index, tracks);
  }
}

std::vector<SegmentKey> list_stored_segments(const SegmentFiles& files) {
  std::vector<SegmentKey> keys;
  for (const FilmId& film : files.list_films()) {
    for (const TrackKey& track : files.list_tracks(film)) {
      for (const auto& status : files.list_segments(track)) {
        keys.push_back({track, status.index});
      }
    }
  }
  std::ranges::sort(keys);
  return keys;
}

void record_store_contents(const std::vector<FleetHost>& hosts, Recorder& recorder) {
  run_in_parallel(hosts.size(), [&](std::size_t host_index) {
    const SegmentFiles files(hosts[host_index].data_directory);
    TrackSegments intact;
    for (const SegmentKey& key : list_stored_segments(files)) {
      if (files.read_segment(key)) {
        intact[key.track].insert(key.index);
      }
    }
    record_segments(recorder, "store_contents", host_index, intact);
  });
}

}  // namespace playhead::sim
