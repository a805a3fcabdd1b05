#pragma once

#include "core/event_loop.hpp"
#include "edge/api_request.hpp"
#include "edge/edge_options.hpp"

namespace playhead {

/// Serves the file at the request's path, never one outside the web directory. "/" is index.html, and a name without an
/// extension is an HTML page.
Task<HttpResponse> get_web_file(EventLoop& loop, const EdgeOptions& options, const ApiRequest& request);

}  // namespace playhead
