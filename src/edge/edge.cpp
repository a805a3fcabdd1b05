#include "edge/edge.hpp"

#include "cluster/monitored_rpc.hpp"
#include "core/exponential_backoff.hpp"
#include "edge/access/access_api.hpp"
#include "edge/admin/film_api.hpp"
#include "edge/admin/health_api.hpp"
#include "edge/admin/import_pacer.hpp"
#include "edge/admin/library_api.hpp"
#include "edge/admin/poster_api.hpp"
#include "edge/admin/preparation_api.hpp"
#include "edge/admin/retirement_api.hpp"
#include "edge/admin/revocation_backup_api.hpp"
#include "edge/admin/status_api.hpp"
#include "edge/admin/thumbnail_api.hpp"
#include "edge/admin/trash_api.hpp"
#include "edge/admin/upload_api.hpp"
#include "edge/links/content_steering.hpp"
#include "edge/links/file_api.hpp"
#include "edge/links/link_retry.hpp"
#include "edge/links/link_upgrader.hpp"
#include "edge/links/padded_wait.hpp"
#include "edge/local_host.hpp"
#include "edge/member_routes.hpp"
#include "edge/router.hpp"
#include "edge/viewing/closed_viewing_store.hpp"
#include "edge/viewing/font_api.hpp"
#include "edge/viewing/media_api.hpp"
#include "edge/web_pages.hpp"
#include "net/origin.hpp"

namespace playhead {
namespace {

constexpr Duration last_progress_timeout = 2s;
constexpr Duration member_hand_over_timeout = 10s;
constexpr const char* file_path = "/v1/viewings/{viewing_id}/original/{name}";
constexpr const char* segment_path = "/v1/viewings/{viewing_id}/{rendition}/{segment}";

Task<HttpResponse> return_response(HttpResponse response, const ApiRequest& /*request*/) { co_return response; }

bool is_allowed_origin(const EdgeOptions& options, const Membership& membership, const std::string& origin) {
  const auto is_configured = [&](const std::string& allowed) {
    return allowed == "*" || serialize_origin(allowed) == origin;
  };
  return std::ranges::any_of(options.cors_origins, is_configured) || membership.get_summary().has_origin(origin);
}

}  // namespace

HttpResponse refuse_while_starting(const HttpRequest& request) {
  const Error error(ErrorCode::host_unreachable, "this host is starting and has not caught up with the fleet yet");
  const std::optional<HttpResponse> redirect = redirect_link_request(request, error);
  return redirect ? *redirect : refuse_request(error);
}

struct Edge::Parts {
  std::vector<Route> list_routes() {
    using enum Role;
    using std::bind_front;
    const auto with_context = [this](auto handler) { return bind_front(handler, std::ref(film_context)); };
    const auto with_upgrade = [this](auto handler) {
      return bind_front(&LinkUpgrader::upgrade_or_handle, &link_upgrader, bind_front(handler, &media_api));
    };
    const auto with_move = [this](auto handler) {
      return bind_front(&LinkUpgrader::move_and_upgrade_or_handle, &link_upgrader, bind_front(handler, &media_api));
    };
    const auto with_observer = [this](AccessControl::Handler handler) -> AccessControl::Handler {
      return bind_front(&LinkObserver::observe_playlist, &link_observer, std::move(handler));
    };
    const auto get_page = bind_front(&get_web_file, std::ref(host.loop), std::cref(host.options));
    const std::string viewing = "/v1/viewings/{viewing_id}";
    std::vector<Route> routes{
        {"GET", viewing + "/master.m3u8", anonymous,
         bind_front(&ContentSteering::redirect_or_handle, &steering,
                    with_observer(with_move(&MediaApi::get_master_playlist)))},
        {"GET", viewing + "/steering.json", anonymous, bind_front(&ContentSteering::get_steering_manifest, &steering)},
        {"GET", file_path, anonymous,
         bind_front(&ContentSteering::redirect_or_handle, &steering,
                    AccessControl::Handler(bind_front(&FileApi::get_file, &file_api)))},
        {"GET", viewing + "/original.m3u", anonymous, bind_front(&FileApi::get_link_file, &file_api)},
        {"GET", viewing + "/{rendition}/index.m3u8", anonymous, with_upgrade(&MediaApi::get_media_playlist)},
        {"GET", viewing + "/{rendition}/init.mp4", anonymous, with_upgrade(&MediaApi::get_init_segment)},
        {"GET", segment_path, anonymous, with_upgrade(&MediaApi::get_segment)},
        {"GET", viewing + "/gap.vtt", anonymous, with_upgrade(&MediaApi::get_subtitle_gap)},
        {"GET", viewing + "/gap.m4s", anonymous, with_upgrade(&MediaApi::get_media_gap)},
        {"GET", viewing + "/fonts", anonymous,
         bind_front(&get_viewing_fonts, std::ref(film_context), std::cref(viewing_api))},
        {"GET", viewing + "/film.m3u", anonymous, with_move(&MediaApi::get_link_file)},
        {"GET", viewing + "/seek-point", anonymous, bind_front(&ViewingApi::find_seek_point, &viewing_api)},
        {"PUT", viewing + "/playhead", anonymous, bind_front(&Parts::accept_statement, this)},
        {"GET", viewing + "/status", anonymous, with_upgrade(&MediaApi::explain_wait)},
        {"DELETE", viewing, anonymous, bind_front(&AccessApi::delete_viewing, &access_api)},
        {"POST", "/v1/viewings", viewer, bind_front(&FileApi::open_viewing, &file_api)},
        {"GET", "/v1/viewings", admin, bind_front(&HealthApi::list_viewings, &health_api)},
        {"POST", "/v1/revocations", admin,
         member_routes.with_device_urls(bind_front(&AccessApi::revoke_access, &access_api))},
        {"GET", "/v1/revocations", admin, bind_front(&AccessApi::list_revoked_members, &access_api)},
        {"POST", "/v1/tokens", admin, bind_front(&AccessApi::issue_viewer_token, &access_api)},
        {"GET", "/v1/films", viewer, with_context(&list_films)},
        {"GET", "/v1/films/{film_id}", viewer, with_context(&get_film)},
        {"GET", "/v1/films/{film_id}/poster", viewer, with_context(&get_film_poster)},
        {"PUT", "/v1/films/{film_id}/poster", admin, with_context(&replace_poster)},
        {"DELETE", "/v1/films/{film_id}/poster", admin, with_context(&replace_poster)},
        {"GET", "/v1/films/{film_id}/thumbnails/{sheet}", viewer, with_context(&get_thumbnail_sheet)},
        {"GET", "/v1/films/{film_id}/videos", admin, with_context(&list_film_videos)},
        {"PATCH", "/v1/films/{film_id}", admin, with_context(&edit_film)},
        {"POST", "/v1/films", admin,
         bind_front(&ImportPacer::handle_in_turn, &import_pacer, AccessControl::Handler(with_context(&add_film)))},
        {"DELETE", "/v1/films/{film_id}", admin, with_context(&remove_film)},
        {"GET", "/v1/films/{film_id}/activity", admin, with_context(&get_film_activity)},
        {"POST", "/v1/films/{film_id}/prepare", admin, with_context(&start_preparation)},
        {"GET", "/v1/films/{film_id}/prepare", admin, with_context(&get_preparation)},
        {"DELETE", "/v1/films/{film_id}/prepare", admin, with_context(&cancel_preparation)},
        {"PUT", "/v1/films/{film_id}/keep", admin, with_context(&keep_or_release_film)},
        {"DELETE", "/v1/films/{film_id}/keep", admin, with_context(&keep_or_release_film)},
        {"POST", "/v1/films/{film_id}/undelete", admin, with_context(&undelete_film)},
        {"GET", "/v1/removed-films", admin, with_context(&list_removed_films)},
        {"PUT", "/v1/films/{film_id}/profile", admin, with_context(&set_film_profile)},
        {"GET", "/v1/catalogue", admin, with_context(&export_catalogue)},
        {"POST", "/v1/catalogue", admin, with_context(&restore_catalogue)},
        {"GET", "/v1/revocation-state", admin, bind_front(&export_revocations, std::ref(host.revocations))},
        {"POST", "/v1/revocation-state", admin,
         bind_front(&restore_revocations, std::ref(host.loop), std::ref(host.revocations))},
        {"GET", "/v1/hosts", admin, bind_front(&StatusApi::list_hosts, &status_api)},
        {"DELETE", "/v1/hosts/{host}", admin, bind_front(&HealthApi::forget_host, &health_api)},
        {"POST", "/v1/hosts/{host}/retire", admin, bind_front(&RetirementApi::retire_host, &retirement_api)},
        {"GET", "/v1/health", admin, bind_front(&HealthApi::get_fleet_health, &health_api)},
        {"GET", "/v1/films/{film_id}/saved", admin, bind_front(&HealthApi::list_saved_segments, &health_api)},
        {"GET", "/v1/servers", viewer, bind_front(&StatusApi::list_servers, &status_api)},
        {"GET", "/v1/placement", admin, bind_front(&StatusApi::get_placement, &status_api)},
        {"GET", "/metrics", admin, bind_front(&StatusApi::get_metrics, &status_api)},
        {"GET", "/healthz", anonymous, bind_front(&StatusApi::get_health, &status_api)},
        {"GET", "/", anonymous, get_page},
        {"GET", "/{page}", anonymous, get_page},
        {"GET", "/assets/{file}", anonymous, get_page},
    };
    std::ranges::copy(list_upload_routes(film_context, host.transfer, import_pacer), std::back_inserter(routes));
    for (Route& route : routes) {
      if (route.path.starts_with(viewing + "/")) {
        route.handler = bind_front(&RetirementApi::track_and_handle, &retirement_api, std::move(route.handler));
      }
    }
    std::ranges::move(member_routes.list_routes(), std::back_inserter(routes));
    return routes;
  }

  Task<HttpResponse> accept_statement(const ApiRequest& request) {
    const HttpResponse response = co_await viewing_api.accept_statement(request, progress.date_event());
    progress.record_statement(request.viewing.value());
    co_return response;
  }

  EdgeDependencies host;
  MonitoredRpc rpc{host.rpc, host.membership};
  ViewingTable viewings{host.loop, host.owners, host.options, encode_hex(host.generate_bytes(8))};
  FleetClock clock{host.rpc, host.membership};
  StreamLimiter limiter{host.rpc, host.membership, host.options.max_streams_per_member};
  DeviceLeases leases{host.loop, host.members, host.options.device_grace_period};
  AccessControl access{host.loop, host.secrets, host.revocations, clock, viewings, limiter, leases};
  ProgressRecorder progress{host.loop, host.catalogue, viewings, host.members, limiter};
  GenerationRegister generations{rpc, host.membership, viewings};
  LinkHomes link_homes{rpc, host.membership, viewings};
  ContentSteering steering{host.loop, host.membership, link_homes};
  SegmentDelivery delivery{host.loop,    host.segments, host.indexes, host.owners,
                           host.options, viewings,      generations,  link_homes};
  IntervalProgress interval_progress{rpc, link_homes};
  SourceAnnouncements source_announcements{rpc, link_homes};
  LinkSteering link_steering{host.loop, host.catalogue, host.indexes, viewings,
                             delivery,  link_homes,     progress,     source_announcements};
  PlainLinkAdapter plain_links{host.loop, host.segments, delivery, link_steering, link_homes, interval_progress};
  RenditionFilter rendition_filter{host.loop, host.owners, host.segments};
  SeekPointFinder seek_points{host.indexes, host.owners};
  ViewingApi viewing_api{rpc,          host.membership, host.catalogue,      host.revocations,
                         host.secrets, host.options,    host.generate_bytes, viewings,
                         generations,  host.indexes,    seek_points,         link_homes};
  MediaApi media_api{host.loop,   host.indexes, host.options.hold_timeout, viewing_api, delivery,
                     plain_links, steering,     rendition_filter};
  FileLinkAdapter file_links{host.loop, host.owners, host.read_stored,
                             viewings,  link_homes,  host.options.max_held_requests};
  LinkObserver link_observer{host.loop, link_homes, progress};
  FileApi file_api{host.loop,   host.catalogue, host.indexes, host.options.hold_timeout,
                   viewing_api, file_links,     link_observer};
  LinkUpgrader link_upgrader{host.rpc, host.membership, host.catalogue, host.segments, host.indexes, host.secrets};
  AccessApi access_api{host.secrets, host.revocations, viewing_api};
  FilmApiContext film_context{host.loop,      host.rpc,      host.membership,
                              host.catalogue, host.segments, host.library,
                              host.owners,    host.options,  get_local_host_info(host.membership, rpc).profile,
                              host.posters};
  StatusApi status_api{rpc,      host.membership, host.catalogue,          host.library,
                       viewings, access,          host.describe_placement, host.describe_roles};
  HealthApi health_api{rpc, host.membership, host.catalogue, host.segments,
                       std::bind_front(&StatusApi::report_health, &status_api)};
  RetirementApi retirement_api{rpc, host.membership, host.handover, host.describe_roles};
  ImportPacer import_pacer{host.loop, viewings, host.options};
  MemberRoutes member_routes{
      {film_context, host.secrets, host.revocations, host.members, access, leases, progress, viewing_api, file_api}};
  Router router{access, list_routes()};
};

Edge::Edge(EdgeDependencies dependencies) : parts_(std::make_unique<Parts>(std::move(dependencies))) {
  if (const std::optional<StateFiles>& files = parts_->host.state_files) {
    persist_closed_viewings(parts_->host.loop, *files, parts_->viewings);
    parts_->interval_progress.persist(*files);
  }
}

Edge::~Edge() = default;

Task<HttpResponse> Edge::handle_request(HttpRequest request, std::stop_token disconnected,
                                        std::optional<TimePoint> received_at) {
  const EdgeDependencies& host = parts_->host;
  const TimePoint started_at = host.loop.now();
  const std::string origin(get_header(request.headers, "origin"));
  const HttpRequest credentials{
      .headers = {{"authorization", std::string(get_header(request.headers, "authorization"))}}};
  HttpResponse response;
  try {
    response = co_await dispatch_with_padding(
        host.loop,
        std::bind_front(&dispatch_or_redirect, std::ref(host.loop), std::cref(parts_->router), std::ref(parts_->access),
                        host.options.hold_timeout, received_at.value_or(started_at)),
        std::move(request), std::move(disconnected));
  } catch (const std::exception& exception) {
    response = refuse_request(Error::from_exception(exception), is_admin_request(credentials));
  }
  const double hold_ms = 1000 * to_seconds(host.loop.now() - started_at);
  response.headers.insert({{"Server-Timing", fmt::format("hold;dur={:.1f}", hold_ms)},
                           {"X-Content-Type-Options", "nosniff"},
                           {"Vary", "Origin"}});
  if (!origin.empty() && is_allowed_origin(host.options, host.membership, origin)) {
    response.headers.insert(
        {{"Access-Control-Allow-Origin", origin},
         {"Access-Control-Expose-Headers", "Content-Range, Playhead-Streamed, Retry-After, Server-Timing"},
         {"Timing-Allow-Origin", origin}});
  }
  co_return response;
}

Task<HttpResponse> Edge::resume_response(HttpRequest http, HttpResponse rest, std::stop_token disconnected) {
  Route route{"GET", file_path, Role::anonymous, std::bind_front(&FileApi::resume_file, &parts_->file_api)};
  if (!http.headers.contains("range")) {
    rest.unresumable_token = parts_->plain_links.get_response_token();
    route = {"GET", segment_path, Role::anonymous, std::bind_front(&return_response, std::move(rest))};
  }
  const Router router(parts_->access, {route});
  for (ExponentialBackoff backoff(100ms, 1s);; co_await backoff.wait(parts_->host.loop, disconnected)) {
    try {
      co_return co_await router.dispatch_request(http, disconnected, parts_->host.loop.now());
    } catch (const Error& error) {
      // Until this host has the revocations, the error is retryable.
      if (!is_retryable(error.get_code())) {
        throw;
      }
    }
  }
}

std::optional<std::int64_t> Edge::get_background_rate() const { return parts_->import_pacer.get_packet_rate(); }

bool Edge::allows_upload(const HttpRequest& request) const {
  return !get_header(request.headers, "authorization").empty() &&
         verify_token(parts_->host.secrets, get_bearer_token(request)).role == Role::admin;
}

bool Edge::is_admin_request(const HttpRequest& request) const {
  try {
    return allows_upload(request);
  } catch (const Error&) {
    return false;
  }
}

Task<> Edge::finish_streams() { return parts_->plain_links.finish_streams(parts_->host.options.drain_timeout); }

Task<> Edge::drain() { return parts_->viewing_api.wait_for_viewers_to_move(); }

Task<> Edge::hand_over_member_state() {
  co_await parts_->progress.save_all(last_progress_timeout);
  co_await parts_->host.members.drain(member_hand_over_timeout);
}

Task<> Edge::finish_plain_responses(Duration timeout) { return parts_->plain_links.finish_responses(timeout); }

}  // namespace playhead
