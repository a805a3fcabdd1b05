#include "edge/progress/link_observer.hpp"

#include "edge/links/stock_players.hpp"

namespace playhead {
namespace {

constexpr Duration report_interval = 1s;
constexpr Duration presence_interval = 2s;
constexpr Duration max_presence_duration = 6h;
/// A player that seeks opens its new response before it closes the old one, whose reports are ignored for this long.
constexpr Duration overlap_duration = 2s;

/// A client that would reuse its connection must get it back.
bool stays_connected(const ApiRequest& request) {
  const ViewingClaims& claims = request.viewing.value().claims;
  return claims.is_link() && !claims.member_name.empty() && identify_player(request.http).is_mpv &&
         get_header(request.http.headers, "connection") == "close";
}

}  // namespace

class LinkObserver::Response {
 public:
  /// `partition` is null for a playlist.
  Response(LinkObserver& observer, const ApiRequest& request, std::shared_ptr<const FilePartition> partition,
           std::int64_t offset)
      : observer_(observer),
        loop_(observer.loop_),
        id_(request.viewing.value()),
        partition_(std::move(partition)),
        disconnected_(request.disconnected),
        stays_connected_(stays_connected(request)),
        reported_offset_(offset),
        offset_(offset) {}

  static BodyStream wrap_stream(std::shared_ptr<Response> self, BodyStream stream) {
    const std::optional<std::int64_t> size = stream.size;
    return {size, std::bind_front(&Response::write_parts, std::move(self), std::move(stream))};
  }

 private:
  static Task<> write_parts(std::shared_ptr<Response> self, BodyStream stream, BodyStream::Writer write) {
    try {
      co_await stream.write_parts(std::bind_front(&Response::write_part, self, std::move(write)));
      self->report_sent_range();
      if (self->stays_connected_) {
        co_await self->report_presence();
      }
    } catch (const std::exception&) {
      self->send_report({.has_disconnected = true});
      throw;
    }
  }

  Task<> write_part(BodyStream::Writer write, Bytes part) {
    const std::int64_t size = std::ssize(part);
    co_await write(std::move(part));
    offset_ += size;
    if (loop_.now() >= next_report_time_) {
      report_sent_range();
    }
  }

  Task<> report_presence() {
    try {
      while (loop_.now() < requested_at_ + max_presence_duration) {
        co_await loop_.sleep_for(presence_interval, disconnected_);
        send_report({});
      }
    } catch (const Error&) {
      send_report({.has_disconnected = true});
    }
  }

  void report_sent_range() {
    if (partition_) {
      const double start_s = partition_->find_position_s(std::exchange(reported_offset_, offset_));
      send_report({.sent_s = std::pair(start_s, partition_->find_position_s(offset_)),
                   .sent_at = observer_.recorder_.date_event()});
      next_report_time_ = loop_.now() + report_interval;
    }
  }

  void send_report(Report report) const {
    report.response_number = number_;
    report.response_age = loop_.now() - requested_at_;
    observer_.report_.notify(id_, std::move(report));
  }

  LinkObserver& observer_;
  EventLoop& loop_;
  ViewingId id_;
  std::shared_ptr<const FilePartition> partition_;
  std::stop_token disconnected_;
  bool stays_connected_;
  std::int64_t reported_offset_;
  std::int64_t offset_;
  std::int64_t number_ = ++observer_.response_count_;
  TimePoint requested_at_ = loop_.now();
  TimePoint next_report_time_ = requested_at_;
};

LinkObserver::LinkObserver(EventLoop& loop, LinkHomes& homes, ProgressRecorder& recorder)
    : loop_(loop),
      recorder_(recorder),
      report_(homes, "link.report_response", std::bind_front(&LinkObserver::apply_report, this)) {}

BodyStream LinkObserver::observe_file(const ApiRequest& request, std::shared_ptr<const FilePartition> partition,
                                      std::int64_t offset, BodyStream stream) {
  if (partition->is_trailer(offset)) {
    return stream;
  }
  return Response::wrap_stream(std::make_shared<Response>(*this, request, std::move(partition), offset),
                               std::move(stream));
}

Task<HttpResponse> LinkObserver::observe_playlist(AccessControl::Handler handler, const ApiRequest& request) {
  HttpResponse response = co_await handler(request);
  if (stays_connected(request) && response.status < 300 && !response.stream) {
    const Bytes body = std::exchange(response.body, {});
    response.stream =
        Response::wrap_stream(std::make_shared<Response>(*this, request, nullptr, 0),
                              {std::ssize(body), [body](const BodyStream::Writer& write) { return write(body); }});
  }
  co_return response;
}

Task<NoMessage> LinkObserver::apply_report(HomeCall call, Report report) {
  const TimePoint requested_at = loop_.now() - report.response_age;
  const std::optional<NewestResponse> newest = newest_responses_.find(call.id.key);
  if (newest && newest->number != report.response_number && requested_at < newest->requested_at &&
      loop_.now() < newest->reported_at + overlap_duration) {
    co_return NoMessage();
  }
  if (report.sent_s) {
    newest_responses_.insert(call.id.key, {report.response_number, requested_at, loop_.now()}, 1);
    recorder_.record_link_read(call.id, report.sent_s->first, report.sent_s->second, report.sent_at);
  } else {
    recorder_.record_link_presence(call.id, report.has_disconnected);
  }
  co_return NoMessage();
}

}  // namespace playhead
