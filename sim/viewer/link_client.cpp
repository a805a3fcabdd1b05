#include "sim/viewer/link_client.hpp"

#include <regex>

#include "core/linked_stop_source.hpp"

namespace playhead::sim {
namespace {

constexpr Duration open_timeout = 1s;
/// hls.js abandons a request after half a segment's duration, if its buffer is shorter than two segments.
constexpr Duration abandon_delay = 1s;
constexpr double abandon_buffer_s = 4;

struct MasterPlaylist {
  std::map<RenditionId, double> bandwidths;
  std::vector<std::string> base_urls;
};

MasterPlaylist parse_master_playlist(const std::string& text, const std::string& base_url) {
  static const std::regex variant(R"(#EXT-X-STREAM-INF:(?:.*,)?BANDWIDTH=(\d+).*\n(?:(.*)/)?([^/\n]+)/index\.m3u8)");
  MasterPlaylist playlist{.base_urls = {base_url}};
  for (std::sregex_iterator match(text.begin(), text.end(), variant); match != std::sregex_iterator(); ++match) {
    playlist.bandwidths.emplace(RenditionId(match->str(3)), std::stod(match->str(1)));
    if (match->length(2) > 0 && std::ranges::count(playlist.base_urls, match->str(2)) == 0) {
      playlist.base_urls.push_back(match->str(2));
    }
  }
  return playlist;
}

}  // namespace

LinkClient::LinkClient(ViewerContext& context, const ViewerSpec& spec, std::mt19937_64& random,
                       std::function<Statement()> describe_playhead,
                       std::function<void(const RenditionId&)> on_selection)
    : PlayerClient(context, spec),
      random_(random),
      describe_playhead_(std::move(describe_playhead)),
      on_selection_(std::move(on_selection)) {}

void LinkClient::open(double /*tolerance_s*/) { start_task(context_.loop, open_link(stopped_.get_token())); }

void LinkClient::stop(bool /*tells_host*/) {
  link_.reset();
  std::exchange(stopped_, {}).request_stop();
}

Task<> LinkClient::open_link(std::stop_token stop) {
  // The player sets its position after it has called open().
  for (co_await context_.loop.sleep_for(0s, stop);; co_await context_.loop.sleep_for(retry_delay, stop)) {
    if (std::optional<Link> link = co_await request_link(stop); link && !stop.stop_requested()) {
      link_ = std::move(link);
      record_opening(link_->base_urls);
      opened_.notify_all();
      co_return;
    }
  }
}

Task<std::optional<LinkClient::Link>> LinkClient::request_link(std::stop_token stop) {
  const Json body = {
      {"film_id", film_}, {"position_s", describe_playhead_().position_s}, {"plain", true}, {"rendition", "auto"}};
  const HttpHeaders headers{{"Authorization", "Bearer " + context_.viewer_token}};
  const Reply opened = co_await send_request({"POST", select_entry_url(random_) + "/v1/viewings", headers, body.dump()},
                                             {{"kind", "link"}}, open_timeout, stop);
  if (!opened.is_success) {
    co_return std::nullopt;
  }
  // An unknown player gets no pathways.
  const HttpHeaders player_headers{{"User-Agent", "Mozilla/5.0"}};
  const Reply master = co_await send_request({.target = opened.body.at("playlist_url"), .headers = player_headers},
                                             {{"kind", "master"}}, segment_timeout, stop);
  MasterPlaylist playlist = parse_master_playlist(master.text, opened.body.at("base_urls").at(0));
  if (playlist.bandwidths.empty()) {
    co_return std::nullopt;
  }
  co_return Link{opened.body.at("viewer_key"), std::move(playlist.base_urls),
                 ThroughputSelector(std::move(playlist.bandwidths))};
}

Task<> LinkClient::fetch_segment(RenditionId rendition, SegmentIndex index, OfferHandler on_offer,
                                 ProgressHandler /*on_progress*/, std::stop_token stop) {
  EventLoop& loop = context_.loop;
  while (!link_) {
    co_await opened_.wait(no_deadline, stop);
  }
  link_->selector.set_limit(rendition);
  // `source` decodes only from a seek point on.
  const bool can_use_source = timeline_.is_seek_point(index) || link_->rendition.value == source_rendition_name;
  RenditionId selected = link_->selector.select_rendition(can_use_source);
  const double duration_s = timeline_.get_segment_start_s(index + 1) - timeline_.get_segment_start_s(index);
  for (TimePoint start_time = loop.now();;) {
    const Reply reply = co_await request_for_playback(selected, index, stop);
    if (stop.stop_requested()) {
      throw Error(ErrorCode::cancelled, "the player no longer needs the segment");
    }
    if (reply.is_success) {
      link_->selector.record_download(selected, duration_s, to_seconds(loop.now() - start_time));
      link_->has_played = true;
      co_return;
    }
    if (reply.error == "abandoned") {
      selected = link_->selector.get_lowest_rendition();
      start_time = loop.now();
    } else if (reply.error == "host_unreachable" || reply.error == "timeout") {
      link_->current_host = (link_->current_host + 1) % link_->base_urls.size();
    } else if (reply.error == "over_capacity") {
      // When its lowest variant is refused, hls.js loads the whole keyframe interval in its highest.
      const RenditionId source{std::string(source_rendition_name)};
      if (reply.body.value("playing_rendition", RenditionId()) == source) {
        for (SegmentIndex earlier = timeline_.find_seek_point(index); earlier < index && !can_use_source; ++earlier) {
          co_await request_for_playback(source, earlier, stop);
        }
        selected = source;
        start_time = loop.now();
      } else {
        on_offer(reply.body.value("available_renditions", std::vector<RenditionId>()));
      }
    }
    co_await loop.sleep_for(reply.error == "abandoned" || reply.error == "hold_timeout" ? 0s : retry_delay, stop);
  }
}

Task<PlayerClient::Reply> LinkClient::request_for_playback(RenditionId rendition, SegmentIndex index,
                                                           std::stop_token stop) {
  EventLoop& loop = context_.loop;
  link_->rendition = rendition;
  on_selection_(rendition);
  if (link_->loaded_renditions.insert(rendition).second) {
    request_headers(link_->get_base_url(), rendition, ProbeDepth::init);
  }
  record_request_as_statement(rendition, index);
  const bool may_abandon = link_->has_played && rendition != link_->selector.get_lowest_rendition();
  const std::stop_source abandoned;
  const LinkedStopSource abort(stop, abandoned.get_token());
  const auto request = start_task(loop, request_segment(rendition, index, "play", abort.get_token()));
  const TimePoint deadline = loop.now() + segment_timeout;
  while (true) {
    try {
      co_return co_await request.get(std::min(loop.now() + abandon_delay, deadline), stop);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::timeout || loop.now() >= deadline) {
        co_return Reply{.error = std::string(get_error_name(error.get_code()))};
      }
    }
    if (may_abandon && timeline_.get_segment_start_s(index) - describe_playhead_().position_s < abandon_buffer_s) {
      abandoned.request_stop();
      co_return Reply{.error = "abandoned"};
    }
  }
}

void LinkClient::probe_rendition(const RenditionId& rendition, ProbeDepth depth, SegmentIndex index) {
  if (link_) {
    request_headers(link_->get_base_url(), rendition, depth);
    if (depth >= ProbeDepth::segment) {
      start_task(context_.loop, request_segment(rendition, index, "probe"));
    }
  }
}

void LinkClient::send_stray_request(const RenditionId& rendition, SegmentIndex index) {
  if (link_) {
    // No host can tell it from a seek.
    record_request_as_statement(rendition, index);
    start_task(context_.loop, request_segment(rendition, index, "stray"));
  }
}

Task<PlayerClient::Reply> LinkClient::request_segment(const RenditionId& rendition, SegmentIndex index,
                                                      std::string_view purpose, std::stop_token stop) {
  return send_request({.target = fmt::format("{}/{}/{}.m4s", link_->get_base_url(), rendition, index)},
                      {{"kind", "segment"},
                       {"purpose", purpose},
                       {"viewer", link_->key},
                       {"rendition", rendition},
                       {"index", index},
                       {"generation", 1}},
                      observation_timeout, std::move(stop));
}

void LinkClient::record_request_as_statement(const RenditionId& rendition, SegmentIndex index) const {
  const bool is_waiting = describe_playhead_().state == PlaybackState::waiting;
  // A host assumes normal speed, so the requests of a faster player are no heartbeats.
  Json statement = Statement{.generation = Generation(1),
                             .position_s = timeline_.get_segment_start_s(index),
                             .state = is_waiting ? PlaybackState::waiting : PlaybackState::playing,
                             .rendition = rendition};
  statement["is_inferred"] = true;
  record_statement(statement);
}

}  // namespace playhead::sim
