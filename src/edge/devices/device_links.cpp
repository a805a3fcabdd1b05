#include "edge/devices/device_links.hpp"

#include "core/hash.hpp"
#include "edge/links/link_playlists.hpp"
#include "media/link_variants.hpp"

namespace playhead {
namespace {

constexpr std::string_view playlist_extension = ".m3u8";
constexpr std::size_t nonce_length = 16;
/// A device gets the same link for this share of a link's lifetime.
constexpr double link_reuse_share = 0.25;
/// After this many of a film's links have been revoked in that time, each request gets its own.
constexpr int max_shared_attempt_count = 20;

/// A device's rendition applies to all films, so one that a film lacks is no error.
RenditionId choose_rendition(const FilmInfo& info, std::string name) {
  if (name.ends_with(playlist_extension)) {
    name.resize(name.size() - playlist_extension.size());
  }
  RenditionId requested(std::move(name));
  const Rendition* found = info.find_rendition(requested);
  if (requested == original_rendition || (found != nullptr && found->kind == RenditionKind::video &&
                                          (!found->is_transcode() || info.transcode_refusal.empty()))) {
    return requested;
  }
  return info.transcode_refusal.empty() || info.find_rendition(source_rendition) != nullptr ? auto_rendition
                                                                                            : original_rendition;
}

}  // namespace

std::string make_device_url(const Membership& membership, const std::string& secret) {
  return fmt::format("{}/d/{}", membership.get_local_host().public_url, encode_url_component(secret));
}

std::string DeviceRequest::make_play_url(const FilmId& film, std::string_view rendition) const {
  return fmt::format("{}/play/{}/{}{}", url, film, rendition,
                     rendition == original_rendition.value ? "" : playlist_extension);
}

Task<HttpResponse> DeviceLinks::authorize_and_handle(Handler handler, const ApiRequest& request) {
  co_await access_.wait_until_ready();
  const std::string& secret = request.path_parameters.at("device_secret");
  DeviceRequest authorized{request, {}, make_device_url(films_.membership, secret)};
  authorized.device = co_await devices_.find_player(secret);
  authorized.api.claims = authorized.device.make_claims();
  if (request.http.set_account) {
    request.http.set_account(identify_member(authorized.api.claims, "").value);
  }
  const auto require_access = [&] {
    if (const std::optional<std::string> reason = access_.find_refusal_reason(authorized.api.claims)) {
      throw Error(ErrorCode::forbidden, "the device has been removed, or its member's access has been revoked",
                  {{"reason", *reason}});
    }
  };
  require_access();
  co_await leases_.require_lease(authorized.api.claims);
  HttpResponse response = co_await handler(authorized);
  require_access();
  response.headers.insert(
      {{"Cache-Control", "no-store"}, {"Referrer-Policy", "no-referrer"}, {"X-Robots-Tag", "none"}});
  co_return response;
}

Task<HttpResponse> DeviceLinks::play_film(const DeviceRequest& request) {
  const ApiRequest& api = request.api;
  const auto film =
      co_await wait_for_ready_film(films_.loop, films_.catalogue, FilmId(api.path_parameters.at("film_id")),
                                   films_.options.hold_timeout, api.disconnected);
  const RenditionId rendition = choose_rendition(film->info, api.path_parameters.at("rendition"));
  ViewingId id = sign_link(request, *film, rendition, "");
  // The revocation of a link ends only that link.
  for (int attempt = 1; access_.is_link_revoked(id); ++attempt) {
    id = sign_link(request, *film, rendition,
                   attempt <= max_shared_attempt_count ? std::to_string(attempt) : generate_random_bytes(8));
  }
  // A player of the film's own file may return here at each seek.
  const std::string_view range = get_header(api.http.headers, "range");
  if (range.empty() || range == "bytes=0-") {
    if (!co_await viewing_api_.admit_link(api, id)) {
      co_return refuse_request(make_shedding_error());
    }
  }
  std::string url;
  if (rendition == original_rendition) {
    url = co_await file_api_.find_file_url(id, film, api.disconnected);
  } else {
    const MemberProgress progress = (co_await browser_.try_read_progress(api.claims)).value_or(MemberProgress());
    url = viewing_api_.make_link_url(id, "master.m3u8", 0) + "?redirected=true";
    if (const std::int64_t start_ms = get_start_ms(api); start_ms > 0) {
      url += fmt::format("&start_ms={}", start_ms);
    }
    for (const auto& [parameter, kind] :
         {std::pair("default_audio", RenditionKind::audio), std::pair("default_subtitles", RenditionKind::subtitles)}) {
      if (const std::optional<std::string> track = progress.choose_track(*film, kind)) {
        url += fmt::format("&{}={}", parameter, *track);
      }
    }
  }
  log_info("viewing_opened", {{"viewer", id.key},
                              {"member", id.claims.member_name},
                              {"film", film->id},
                              {"is_link", true},
                              {"device", request.device.id}});
  // Without a lifetime, libavformat would ask here again at each seek. It reads only the first directive.
  const auto max_age_s = std::lround(link_reuse_share * to_seconds(films_.options.viewing_lifetime));
  const std::string caching =
      rendition == original_rendition ? fmt::format("max-age={}, private", max_age_s) : "no-store";
  co_return HttpResponse{302, {{"Location", url}, {"Cache-Control", caching}}};
}

/// A player may open its URL several times for one playback, at any host, so the link depends only on the request.
ViewingId DeviceLinks::sign_link(const DeviceRequest& request, const FilmRecord& film, const RenditionId& rendition,
                                 std::string_view salt) const {
  const double lifetime_s = to_seconds(films_.options.viewing_lifetime);
  const double period_s = link_reuse_share * lifetime_s;
  const double period_end_s = std::ceil(get_unix_time_s() / period_s) * period_s;
  const std::string identity = fmt::format("{} {} {} {} {}{}{}", request.device.id, film.id, rendition, period_end_s,
                                           find_client_address(request.api.http), salt.empty() ? "" : " ", salt);
  const std::string nonce = secrets_.sign("device-link-v1", identity).substr(0, nonce_length);
  return sign_viewing_id(secrets_, {.nonce = nonce,
                                    .film = film.id,
                                    .profile = film.get_track_profile(),
                                    .hosts = films_.membership.rank_hosts(nonce, 1),
                                    .member = identify_member(request.api.claims, ""),
                                    .plain_rendition = rendition,
                                    .expires_at_s = std::lround(period_end_s - period_s + lifetime_s +
                                                                film.info.timeline.get_duration_s()),
                                    .member_name = request.device.member,
                                    .token_issued_at_s = request.device.token_issued_at_s,
                                    .device = request.device.id});
}

}  // namespace playhead
