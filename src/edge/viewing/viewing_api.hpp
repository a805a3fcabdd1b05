#pragma once

#include "catalogue/catalogue.hpp"
#include "edge/api_request.hpp"
#include "edge/viewing/generation_register.hpp"
#include "edge/viewing/host_assignment.hpp"
#include "edge/viewing/link_homes.hpp"
#include "edge/viewing/seek_point_finder.hpp"

namespace playhead {

struct ViewedFilm {
  ViewingId id;
  std::shared_ptr<const FilmRecord> film;
};

/// Opens and closes viewings and accepts their statements.
class ViewingApi {
 public:
  /// Returns this many unpredictable bytes.
  using ByteGenerator = std::function<std::string(std::size_t)>;

  ViewingApi(Rpc& rpc, Membership& membership, Catalogue& catalogue, const Revocations& revocations,
             const Secrets& secrets, const EdgeOptions& options, ByteGenerator generate_bytes, ViewingTable& viewings,
             GenerationRegister& generations, FilmIndexes& indexes, SeekPointFinder& seek_points, LinkHomes& homes);

  static ViewingId authenticate_viewing(const ApiRequest& request) { return request.viewing.value(); }
  /// Authenticates the path's viewing id. Throws ErrorCode::viewing_closed if it is closed, or its film has moved to
  /// another profile, whose segments a player must not mix with those that it has.
  /// Throws ErrorCode::not_found unless `is_for_original` says whether it is a link to the film's own file.
  Task<ViewedFilm> resolve_viewing(const ApiRequest& request, bool is_for_original = false) const;
  /// The same without asking the viewing's other hosts, for a caller that exchanges its statement with them anyway.
  Task<ViewedFilm> resolve_viewing_locally(const ApiRequest& request, bool is_for_original = false) const;

  /// For a link that is made without open_viewing(). Returns false if it is shed, which one that this host knows is
  /// not.
  Task<bool> admit_link(const ApiRequest& request, const ViewingId& id);
  Task<HttpResponse> open_viewing(const ApiRequest& request);
  Task<HttpResponse> find_seek_point(const ApiRequest& request);
  Task<HttpResponse> accept_statement(const ApiRequest& request, Timestamp received_at);
  Task<HttpResponse> close_viewing(const ApiRequest& request);

  /// Returns once every viewer that has another host has moved there, or after the drain timeout.
  Task<> wait_for_viewers_to_move() const;
  /// Returns the URL of the file `name` of a plain link that starts at `start_ms`.
  std::string make_link_url(const ViewingId& id, std::string_view name, std::int64_t start_ms) const;

 private:
  void refuse_if_in_minority(const ViewingId& id) const;
  bool should_move(const ViewingId& id) const;
  /// Returns whether most of the viewing's hosts are draining or have drained, and another host can open a viewing.
  bool should_reopen(const ViewingId& id) const;
  void limit_statement_rate(const ViewingId& id) const;
  std::vector<std::string> list_base_urls(const ViewingId& id) const;

  EventLoop& loop_;
  Membership& membership_;
  Catalogue& catalogue_;
  const Secrets& secrets_;
  const EdgeOptions& options_;
  ByteGenerator generate_bytes_;
  ViewingTable& viewings_;
  GenerationRegister& generations_;
  FilmIndexes& indexes_;
  SeekPointFinder& seek_points_;
  LinkHomes& homes_;
  LoadShedder shedder_{loop_, std::bind_front(&measure_queueing_delay, std::ref(loop_))};
  HostAssigner assigner_;
};

}  // namespace playhead
