#include "edge/edge.hpp"

#include "edge/film_api.hpp"
#include "edge/media_api.hpp"
#include "edge/router.hpp"
#include "edge/status_api.hpp"
#include "edge/web_pages.hpp"

namespace playhead {
namespace {

bool is_allowed_origin(const EdgeContext& context, const std::string& origin) {
  const auto is_configured = [&](const std::string& allowed) { return allowed == "*" || allowed == origin; };
  const auto is_own = [&](const auto& entry) { return (entry.second.public_url + "/").starts_with(origin + "/"); };
  return std::ranges::any_of(context.options.cors_origins, is_configured) ||
         std::ranges::any_of(context.membership.get_hosts(), is_own);
}

}  // namespace

struct Edge::Parts {
  std::vector<Route> list_routes() {
    using enum Role;
    using std::bind_front;
    const auto with_context = [this](auto handler) { return bind_front(handler, std::ref(context)); };
    const std::string viewing = "/v1/viewings/{viewing_id}";
    return {
        {"GET", viewing + "/master.m3u8", anonymous, bind_front(&MediaApi::get_master_playlist, &media_api)},
        {"GET", viewing + "/{rendition}/index.m3u8", anonymous, bind_front(&MediaApi::get_media_playlist, &media_api)},
        {"GET", viewing + "/{rendition}/init.mp4", anonymous, bind_front(&MediaApi::get_init_segment, &media_api)},
        {"GET", viewing + "/{rendition}/{segment}", anonymous, bind_front(&MediaApi::get_segment, &media_api)},
        {"PUT", viewing + "/playhead", anonymous, bind_front(&ViewingApi::accept_statement, &viewing_api)},
        {"GET", viewing + "/status", anonymous, bind_front(&MediaApi::explain_wait, &media_api)},
        {"DELETE", viewing, anonymous, bind_front(&ViewingApi::close_viewing, &viewing_api)},
        {"POST", "/v1/viewings", viewer, bind_front(&ViewingApi::open_viewing, &viewing_api)},
        {"GET", "/v1/films", viewer, with_context(&list_films)},
        {"GET", "/v1/films/{film_id}", viewer, with_context(&get_film)},
        {"POST", "/v1/films", admin, with_context(&add_film)},
        {"DELETE", "/v1/films/{film_id}", admin, with_context(&remove_film)},
        {"GET", "/v1/films/{film_id}/activity", admin, with_context(&get_film_activity)},
        {"POST", "/v1/films/{film_id}/prepare", admin, with_context(&prepare_film)},
        {"PUT", "/v1/films/{film_id}/profile", admin, with_context(&set_film_profile)},
        {"GET", "/v1/catalogue", admin, with_context(&export_catalogue)},
        {"POST", "/v1/catalogue", admin, with_context(&restore_catalogue)},
        {"GET", "/v1/hosts", admin, bind_front(&StatusApi::list_hosts, &status_api)},
        {"GET", "/v1/placement", admin, bind_front(&StatusApi::get_placement, &status_api)},
        {"GET", "/metrics", admin, bind_front(&StatusApi::get_metrics, &status_api)},
        {"GET", "/healthz", anonymous, bind_front(&StatusApi::get_health, &status_api)},
        {"GET", "/", anonymous, with_context(&get_web_file)},
        {"GET", "/{page}", anonymous, with_context(&get_web_file)},
        {"GET", "/assets/{file}", anonymous, with_context(&get_web_file)},
    };
  }

  EdgeContext context;
  ViewingTable viewings{context};
  GenerationRegister generations{context, viewings};
  ViewingApi viewing_api{context, viewings, generations};
  MediaApi media_api{context, viewings, generations, viewing_api};
  StatusApi status_api{context, viewings};
  Router router{context.secrets, list_routes()};
};

Edge::Edge(EdgeContext context) : parts_(std::make_unique<Parts>(std::move(context))) {}

Edge::~Edge() = default;

Task<HttpResponse> Edge::handle_request(HttpRequest request, std::stop_token disconnected) {
  const EdgeContext& context = parts_->context;
  const TimePoint received_at = context.loop.now();
  const std::string origin(get_header(request.headers, "origin"));
  HttpResponse response;
  try {
    response = co_await parts_->router.dispatch_request(std::move(request), std::move(disconnected));
  } catch (const std::exception& exception) {
    response = refuse_request(Error::from_exception(exception));
  }
  const double hold_ms = 1000 * to_seconds(context.loop.now() - received_at);
  response.headers.insert({{"Server-Timing", fmt::format("hold;dur={:.1f}", hold_ms)},
                           {"X-Content-Type-Options", "nosniff"},
                           {"Vary", "Origin"}});
  if (!origin.empty() && is_allowed_origin(context, origin)) {
    response.headers.insert({{"Access-Control-Allow-Origin", origin},
                             {"Access-Control-Expose-Headers", "Content-Range, Retry-After, Server-Timing"},
                             {"Timing-Allow-Origin", origin}});
  }
  co_return response;
}

bool Edge::is_admin_request(const HttpRequest& request) const {
  try {
    return verify_token(parts_->context.secrets, get_bearer_token(request)).role == Role::admin;
  } catch (const Error&) {
    return false;
  }
}

Task<> Edge::drain() { return parts_->viewing_api.wait_for_viewers_to_move(); }

}  // namespace playhead
