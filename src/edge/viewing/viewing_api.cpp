#include "edge/viewing/viewing_api.hpp"

#include "core/hash.hpp"
#include "core/log.hpp"
#include "edge/admin/film_api.hpp"
#include "media/link_variants.hpp"
#include "planner/original_file.hpp"

namespace playhead {
namespace {

constexpr Duration drain_poll_interval = 50ms;
/// The range that browsers support. A rate of 0 is valid only while not playing.
constexpr double min_playing_rate = 1.0 / 16;
constexpr double max_rate = 16;
constexpr double max_paused_for_s = 86400;

/// A player's clock may end slightly after the film's last frame.
double parse_position(const RequestBody& body, const std::string& name, const FilmInfo& info) {
  return body.get_number(name, 0, info.timeline.get_duration_s() + heartbeat_tolerance_s);
}

PlaybackState parse_playback_state(const RequestBody& body) {
  const Json name = body.get_string("state");
  const auto state = name.get<PlaybackState>();
  if (Json(state) != name) {
    throw Error(ErrorCode::bad_request,
                fmt::format("state must be playing, paused or waiting, not {:.100}", dump_json(name)));
  }
  return state;
}

Statement parse_statement(const RequestBody& body, const FilmInfo& info) {
  Statement statement{.generation = Generation(body.get_integer("generation")),
                      .sequence = body.get_integer("sequence"),
                      .position_s = parse_position(body, "position_s", info),
                      .state = parse_playback_state(body),
                      .rendition = parse_video_rendition(info, body.get_string("rendition"))};
  if (body.contains("rate")) {
    statement.rate =
        body.get_number("rate", statement.state == PlaybackState::playing ? min_playing_rate : 0, max_rate);
  }
  if (body.contains("needed_from_s")) {
    statement.needed_from_s =
        std::min(body.get_number("needed_from_s", 0, std::numeric_limits<int>::max()), info.timeline.get_duration_s());
  }
  return statement;
}

bool is_set(const RequestBody& body, const std::string& name) { return body.contains(name) && body.get_boolean(name); }

bool is_adaptive_link(const RequestBody& body) {
  return is_set(body, "plain") && !is_set(body, "original") &&
         (!body.contains("rendition") || body.get_string("rendition") == auto_rendition.value);
}

Statement parse_opening_statement(const RequestBody& body, const FilmInfo& info) {
  Statement statement{.generation = first_generation,
                      .position_s = body.contains("position_s") ? parse_position(body, "position_s", info) : 0,
                      .rendition = info.renditions.front().id};
  if (is_adaptive_link(body)) {
    statement.rendition = list_link_videos(info).front();
  } else if (body.contains("rendition")) {
    statement.rendition = parse_video_rendition(info, body.get_string("rendition"));
  }
  return statement;
}

void require_playable(const RequestBody& body, const FilmInfo& info, const RenditionId& rendition, bool is_original) {
  if (is_original && body.contains("rendition")) {
    throw Error(ErrorCode::bad_request, "a link with original has no rendition");
  }
  if (!is_original && rendition != source_rendition && !info.transcode_refusal.empty()) {
    throw Error(ErrorCode::unsupported_media, info.transcode_refusal + "; open a link with original");
  }
}

/// About 3 bytes a segment, a tenth of a media playlist, so that the reply fits TCP's initial window for most films.
Json describe_timeline(const Timeline& timeline) {
  Json intervals = Json::array();
  for (SegmentIndex index(0); index < timeline.get_end(); ++index) {
    if (intervals.empty() || timeline.is_seek_point(index)) {
      intervals.push_back(Json::array());
    }
    intervals.back().push_back(timeline.get_first_frame(index + 1) - timeline.get_first_frame(index));
  }
  return {{"frame_duration_s", timeline.get_frame_time_s(1)},
          {"intervals", std::move(intervals)},
          {"has_seek_points", !timeline.get_seek_points().empty()}};
}

void log_statement(const ViewingId& id, const Statement& statement) {
  log_debug("statement_accepted", {{"film", id.claims.film},
                                   {"viewer", id.key},
                                   {"generation", statement.generation},
                                   {"sequence", statement.sequence}});
}

}  // namespace

ViewingApi::ViewingApi(Rpc& rpc, Membership& membership, Catalogue& catalogue, const Revocations& revocations,
                       const Secrets& secrets, const EdgeOptions& options, ByteGenerator generate_bytes,
                       ViewingTable& viewings, GenerationRegister& generations, FilmIndexes& indexes,
                       SeekPointFinder& seek_points, LinkHomes& homes)
    : loop_(rpc.get_loop()),
      membership_(membership),
      catalogue_(catalogue),
      secrets_(secrets),
      options_(options),
      generate_bytes_(std::move(generate_bytes)),
      viewings_(viewings),
      generations_(generations),
      indexes_(indexes),
      seek_points_(seek_points),
      homes_(homes),
      assigner_(rpc, membership, revocations, viewings, shedder_, options.target_viewing_count,
                compute_checksum(generate_bytes_(8))) {}

Task<ViewedFilm> ViewingApi::resolve_viewing(const ApiRequest& request, bool is_for_original) const {
  const ViewingId id = authenticate_viewing(request);
  if (!id.claims.is_link() && !viewings_.is_closed(id.key)) {
    try {
      co_await generations_.read(id);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::no_quorum) {
        throw;
      }
      // The read has recorded a close that this host missed. An expired viewing still has its playlists.
      log_debug("viewing_not_confirmed", {{"viewer", id.key}, {"cause", error.to_json()}});
    }
  }
  co_return co_await resolve_viewing_locally(request, is_for_original);
}

Task<ViewedFilm> ViewingApi::resolve_viewing_locally(const ApiRequest& request, bool is_for_original) const {
  ViewingId id = authenticate_viewing(request);
  viewings_.require_open(id.key);
  if ((id.claims.plain_rendition == original_rendition) != is_for_original) {
    throw Error(ErrorCode::not_found, is_for_original ? "the viewing is no link to the film's own file"
                                                      : "a link to the film's own file has no playlists or segments");
  }
  refuse_if_in_minority(id);
  std::shared_ptr<const FilmRecord> film = catalogue_.find_film(id.claims.film);
  if (!film || film->state != FilmState::ready) {
    film =
        co_await wait_for_ready_film(loop_, catalogue_, id.claims.film,
                                     request.received_at + options_.hold_timeout - loop_.now(), request.disconnected);
  }
  if (film->get_source_tag() != get_source_tag(id.claims.profile)) {
    throw Error(ErrorCode::not_found, "the viewing's film has been removed, and its id now names other files");
  }
  if (!is_for_original && film->get_track_profile() != id.claims.profile) {
    throw make_profile_change_error();
  }
  co_return ViewedFilm{std::move(id), std::move(film)};
}

Task<bool> ViewingApi::admit_link(const ApiRequest& request, const ViewingId& id) {
  if (viewings_.find_viewing(id.key)) {
    co_return true;
  }
  co_return co_await shedder_.admit_open(false, request.received_at);
}

Task<HttpResponse> ViewingApi::open_viewing(const ApiRequest& request) {
  const TimePoint deadline = loop_.now() + options_.hold_timeout;
  const RequestBody body(request.http.body);
  const FilmId film_id(body.get_string("film_id"));
  request.require_film_access(film_id);
  const bool has_played = is_set(body, "has_played");
  if (request.disconnected.stop_requested() || !co_await shedder_.admit_open(has_played, request.received_at)) {
    co_return refuse_request(make_shedding_error());
  }
  // A player expects to wait for a film that is not ready, so that time does not count.
  const Duration remaining_hold_time = request.received_at + max_open_hold_time - loop_.now();
  const auto film =
      co_await wait_for_ready_film(loop_, catalogue_, film_id, options_.hold_timeout, request.disconnected);
  Statement statement = parse_opening_statement(body, film->info);
  const bool is_original = is_set(body, "original");
  const bool is_plain = is_original || is_set(body, "plain");
  require_playable(body, film->info, statement.rendition, is_original);
  if (is_plain) {
    // Nobody waits until a player has the link.
    statement.state = PlaybackState::paused;
  }

  // The probes, the index and the owner's seek point each take a round trip between sites.
  const Future<HostAssignment> pending_assignment =
      start_task(loop_, assigner_.assign_hosts(film_id, remaining_hold_time));
  if (body.contains("min_s") || body.contains("max_s")) {
    const auto get_bound_s = [&](const std::string& name) {
      constexpr double limit = std::numeric_limits<int>::max();
      return body.contains(name) ? body.get_number(name, -limit, limit) : statement.position_s;
    };
    const SeekQuery query{statement.rendition, statement.position_s, get_bound_s("min_s"), get_bound_s("max_s")};
    statement.position_s =
        (co_await seek_points_.find_start(film, query, deadline + 1s, request.disconnected)).position_s;
  }

  if (is_original) {
    statement.rendition = original_rendition;
  }

  Json reply = Json::object();
  if (is_set(body, "include_timeline")) {
    const auto complete = co_await indexes_.load_timeline(film, deadline + 1s, request.disconnected);
    reply["timeline"] = describe_timeline(complete->info.timeline);
    reply["is_kept"] = film->was_kept;
  }

  HostAssignment assignment = co_await pending_assignment.get();
  if (is_plain) {
    assignment.hosts.resize(1);
  }
  const RenditionId& link_rendition = is_adaptive_link(body) ? auto_rendition : statement.rendition;
  const std::string member_name = request.claims.subject.value_or("");
  const double lifetime_s = to_seconds(options_.viewing_lifetime) + film->info.timeline.get_duration_s();
  const ViewingId id =
      sign_viewing_id(secrets_, {.nonce = encode_base64url(generate_bytes_(12)),
                                 .film = film_id,
                                 .profile = film->get_track_profile(),
                                 .hosts = assignment.hosts,
                                 .member = identify_member(request.claims, get_bearer_token(request.http)),
                                 .plain_rendition = is_plain ? std::optional(link_rendition) : std::nullopt,
                                 .expires_at_s = std::lround(get_unix_time_s() + lifetime_s),
                                 .member_name = member_name.size() <= max_member_name_size ? member_name : "",
                                 .token_issued_at_s = request.claims.issued_at_s,
                                 .device = request.claims.device});
  // A client that has given up opens again. In an overload, its abandoned viewings would multiply the load.
  if (request.disconnected.stop_requested()) {
    throw Error(ErrorCode::cancelled, "the client has disconnected");
  }
  co_await generations_.open(id, statement, assignment.restate_token, has_played);
  if (request.disconnected.stop_requested()) {
    co_await generations_.close(id);
  }
  log_info(
      "viewing_opened",
      {{"viewer", id.key}, {"member", id.claims.member_name}, {"film", film_id}, {"is_link", id.claims.is_link()}});
  log_statement(id, statement);
  const std::vector<std::string> base_urls = list_base_urls(id);
  reply.update({{"viewing_id", id.text},
                {"viewer_key", id.key},
                {"generation", statement.generation},
                {"base_urls", base_urls},
                {"position_s", statement.position_s}});
  if (is_plain) {
    const auto start_ms = static_cast<std::int64_t>(std::ceil(statement.position_s * 1000));
    reply["m3u_url"] = make_link_url(id, is_original ? "original.m3u" : "film.m3u", start_ms);
    if (!is_original) {
      reply["playlist_url"] = make_link_url(id, "master.m3u8", start_ms);
    }
  }
  co_return make_json_response(reply);
}

Task<HttpResponse> ViewingApi::find_seek_point(const ApiRequest& request) {
  const TimePoint deadline = loop_.now() + options_.hold_timeout;
  // Only the viewing's own hosts learn of its close without a read.
  const bool is_own_host = std::ranges::count(request.viewing->claims.hosts, membership_.get_local_host().id) > 0;
  const auto [id, film] = co_await (is_own_host ? resolve_viewing_locally(request) : resolve_viewing(request));
  const double position_s = parse_position(
      RequestBody(dump_json({{"position_s", request.find_query_number("position_s")}})), "position_s", film->info);
  const SeekQuery query{parse_video_rendition(film->info, request.get_query("rendition")), position_s,
                        request.find_query_number("min_s").value_or(position_s),
                        request.find_query_number("max_s").value_or(position_s)};
  co_return make_json_response(co_await seek_points_.find_start(film, query, deadline, request.disconnected));
}

Task<HttpResponse> ViewingApi::accept_statement(const ApiRequest& request, Timestamp received_at) {
  const auto [id, film] = co_await resolve_viewing_locally(request);
  const RequestBody body(request.http.body);
  const Statement statement = parse_statement(body, film->info);
  const double paused_for_s = body.contains("paused_for_s") ? body.get_number("paused_for_s", 0, max_paused_for_s) : 0;
  limit_statement_rate(id);
  if (should_move(id)) {
    throw Error(ErrorCode::draining, "this host is stopping or slow; continue at the next of base_urls");
  }
  const std::string echoed_token = body.contains("restate_token") ? body.get_string("restate_token") : "";
  if (!echoed_token.empty() && statement.generation < first_generation) {
    // It would create replicas that are behind the opening statement.
    throw Error(ErrorCode::bad_request, fmt::format("generation must be at least {} with restate_token, not {}",
                                                    first_generation, statement.generation));
  }
  Json reply = should_reopen(id) ? Json{{"should_reopen", true}} : Json::object();
  try {
    if (std::string token =
            co_await generations_.write(id, statement, received_at - std::lround(paused_for_s * 1000), echoed_token);
        !token.empty()) {
      reply["restate_token"] = std::move(token);
    }
  } catch (const Error& error) {
    throw error.get_code() == ErrorCode::no_quorum ? Error(error.get_code(), error.what(), reply) : error;
  }
  log_statement(id, statement);
  co_return make_json_response(reply);
}

Task<HttpResponse> ViewingApi::close_viewing(const ApiRequest& request) {
  co_await generations_.close(authenticate_viewing(request));
  co_return make_json_response(Json::object());
}

Task<> ViewingApi::wait_for_viewers_to_move() const {
  const TimePoint deadline = loop_.now() + options_.drain_timeout;
  const auto has_yet_to_move = [this](const auto& entry) {
    return entry.second->is_attached && (should_move(entry.second->id) || should_reopen(entry.second->id));
  };
  while (loop_.now() < deadline && std::ranges::any_of(viewings_.get_viewings(), has_yet_to_move)) {
    co_await loop_.sleep_for(drain_poll_interval);
  }
}

/// A minority of the fleet reaches few saved segments and cannot encode the rest for all its viewers, so their players
/// are made to open new viewings. It serves plain links, which cannot move, and those that come back until it lacks the
/// capacity. See journal/partitions.md.
void ViewingApi::refuse_if_in_minority(const ViewingId& id) const {
  const auto viewing = viewings_.find_viewing(id.key);
  const std::optional<TimePoint> minority_start_time = membership_.get_minority_start_time();
  if (!viewing || id.claims.plain_rendition || !minority_start_time) {
    return;
  }
  // In a smaller fleet, a minority has no viewing's quorum anyway.
  constexpr std::size_t minimum_host_count = 5;
  if (viewing->created_at < *minority_start_time && membership_.get_hosts().size() >= minimum_host_count) {
    throw Error(ErrorCode::no_quorum, "this host cannot reach most of the fleet; open a new viewing");
  }
  // If the other hosts are dead, the player comes back. It then needs the time to act on the offered renditions.
  constexpr Duration minimum_viewing_age = 1s;
  if (viewing->refused_generation == viewing->playhead.statement.generation &&
      loop_.now() >= viewing->created_at + minimum_viewing_age) {
    viewings_.close_viewing(id, true);
    viewings_.require_open(id.key);
  }
}

/// Behind a load balancer a player has no other URL. Its statements are then attached to another host.
bool ViewingApi::should_move(const ViewingId& id) const {
  const HostInfo& local = membership_.get_local_host();
  return !can_serve_viewers(local) && !id.claims.is_link() &&
         std::ranges::any_of(id.claims.hosts, [&](const HostId& host) {
           return is_serving_viewers(membership_, host) &&
                  membership_.get_hosts().at(host).public_url != local.public_url;
         });
}

/// Otherwise the player would learn that the majority is gone only from seconds of failures.
bool ViewingApi::should_reopen(const ViewingId& id) const {
  const auto& hosts = membership_.get_hosts();
  const auto is_leaving = [&](const HostId& host) {
    return hosts.contains(host) ? hosts.at(host).is_draining
                                : membership_.is_stopped(host) || (membership_.may_be_former_host(host) &&
                                                                   !membership_.get_lost_hosts().contains(host));
  };
  return !id.claims.is_link() && 2 * std::ranges::count_if(id.claims.hosts, is_leaving) > std::ssize(id.claims.hosts) &&
         !is_leaving(membership_.rank_hosts(id.key.value, 1).front());
}

void ViewingApi::limit_statement_rate(const ViewingId& id) const {
  const auto viewing = viewings_.find_viewing(id.key);
  if (viewing && viewing->statement_counter.count_event(loop_.now()) > options_.max_statements_per_second) {
    throw Error(ErrorCode::limit_exceeded,
                fmt::format("the viewing has made {} statements within a second (edge.max_statements_per_second)",
                            options_.max_statements_per_second));
  }
}

std::string ViewingApi::make_link_url(const ViewingId& id, std::string_view name, std::int64_t start_ms) const {
  return fmt::format("{}/{}{}", list_base_urls(id).at(0), name,
                     start_ms > 0 ? fmt::format("?start_ms={}", start_ms) : "");
}

std::vector<std::string> ViewingApi::list_base_urls(const ViewingId& id) const {
  std::vector<std::string> urls;
  for (const HostId& host : id.claims.is_link() ? std::vector{homes_.find_home(id)} : id.claims.hosts) {
    if (const auto& hosts = membership_.get_hosts(); hosts.contains(host)) {
      urls.push_back(make_base_url(hosts.at(host), id));
    }
  }
  return urls;
}

}  // namespace playhead
