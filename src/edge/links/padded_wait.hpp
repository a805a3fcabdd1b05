#pragma once

#include "core/event_loop.hpp"
#include "net/http/http.hpp"

namespace playhead {

using RequestDispatcher = std::function<Task<HttpResponse>(HttpRequest, std::stop_token)>;

/// Returns the result of `dispatch`, and lets a link's player wait for a media segment without a limit.
///
/// A hold ends in a redirect to the same URL. libavformat and VLC follow only a few, and then skip the segment. So
/// their redirects are counted in the URL, and in place of the last they get a body that begins with one empty `free`
/// box for each further hold. A browser gets such a body after its first hold, with larger boxes.
Task<HttpResponse> dispatch_with_padding(EventLoop& loop, RequestDispatcher dispatch, HttpRequest request,
                                         std::stop_token disconnected);

}  // namespace playhead
