#pragma once

#include "edge/api_request.hpp"
#include "edge/edge_context.hpp"

namespace playhead {

/// Serves the file at the request's path, never one outside the web directory. "/" is index.html, and a name without an
/// extension is an HTML page.
Task<HttpResponse> get_web_file(EdgeContext& context, const ApiRequest& request);

}  // namespace playhead
