#include "edge/progress/file_read_observer.hpp"

#include "edge/links/stock_players.hpp"

namespace playhead {
namespace {

constexpr Duration report_interval = 1s;
constexpr Duration presence_interval = 2s;
/// A player that seeks opens its new response before it closes the old one, whose reports are ignored for this long.
constexpr Duration overlap_duration = 2s;

}  // namespace

class FileReadObserver::Response {
 public:
  Response(FileReadObserver& observer, const ApiRequest& request, std::shared_ptr<const FilePartition> partition,
           std::int64_t offset)
      : observer_(observer),
        loop_(observer.loop_),
        id_(request.viewing.value()),
        partition_(std::move(partition)),
        disconnected_(request.disconnected),
        stays_connected_(identify_player(request.http).is_mpv &&
                         get_header(request.http.headers, "connection") == "close"),
        reported_offset_(offset),
        offset_(offset) {}

  static Task<> write_parts(std::shared_ptr<Response> self, BodyStream stream, BodyStream::Writer write) {
    try {
      co_await stream.write_parts(std::bind_front(&Response::write_part, self, std::move(write)));
    } catch (const std::exception&) {
      self->report_presence();
      throw;
    }
    self->report_sent_range();
    if (self->stays_connected_) {
      co_await self->wait_for_disconnection();
    }
  }

 private:
  Task<> write_part(BodyStream::Writer write, Bytes part) {
    const std::int64_t size = std::ssize(part);
    co_await write(std::move(part));
    offset_ += size;
    if (loop_.now() >= next_report_time_) {
      report_sent_range();
    }
  }

  /// mpv can have the rest of a film in its cache, and closes the connection only when it stops playing.
  Task<> wait_for_disconnection() {
    const double duration_s = partition_->get_timeline().get_duration_s();
    const TimePoint end_time = loop_.now() + from_seconds(duration_s - partition_->find_position_s(first_offset_));
    while (loop_.now() < end_time && !disconnected_.stop_requested()) {
      try {
        co_await loop_.sleep_for(presence_interval, disconnected_);
      } catch (const Error&) {
        log_debug("player_disconnected", {{"viewer", id_.key}});
      }
      report_presence();
    }
  }

  void report_sent_range() {
    const double start_s = partition_->find_position_s(std::exchange(reported_offset_, offset_));
    observer_.report_.notify(id_,
                             {number_, loop_.now() - requested_at_, {{start_s, partition_->find_position_s(offset_)}}});
    next_report_time_ = loop_.now() + report_interval;
  }

  void report_presence() const { observer_.report_.notify(id_, {number_, loop_.now() - requested_at_}); }

  FileReadObserver& observer_;
  EventLoop& loop_;
  ViewingId id_;
  std::shared_ptr<const FilePartition> partition_;
  std::stop_token disconnected_;
  bool stays_connected_;
  std::int64_t reported_offset_;
  std::int64_t offset_;
  std::int64_t first_offset_ = offset_;
  std::int64_t number_ = ++observer_.response_count_;
  TimePoint requested_at_ = loop_.now();
  TimePoint next_report_time_ = requested_at_;
};

FileReadObserver::FileReadObserver(EventLoop& loop, LinkHomes& homes, ProgressRecorder& recorder)
    : loop_(loop),
      recorder_(recorder),
      report_(homes, "link.report_file_read", std::bind_front(&FileReadObserver::apply_report, this)) {}

BodyStream FileReadObserver::observe_stream(const ApiRequest& request, std::shared_ptr<const FilePartition> partition,
                                            std::int64_t offset, BodyStream stream) {
  if (partition->is_trailer(offset)) {
    return stream;
  }
  const auto response = std::make_shared<Response>(*this, request, std::move(partition), offset);
  const std::optional<std::int64_t> size = stream.size;
  return {size, std::bind_front(&Response::write_parts, response, std::move(stream))};
}

Task<NoMessage> FileReadObserver::apply_report(HomeCall call, Report report) {
  const TimePoint requested_at = loop_.now() - report.response_age;
  const std::optional<NewestResponse> newest = newest_responses_.find(call.id.key);
  if (newest && newest->number != report.response_number && requested_at < newest->requested_at &&
      loop_.now() < newest->reported_at + overlap_duration) {
    co_return NoMessage();
  }
  if (report.sent_s) {
    newest_responses_.insert(call.id.key, {report.response_number, requested_at, loop_.now()}, 1);
    recorder_.record_link_read(call.id, report.sent_s->first, report.sent_s->second);
  } else {
    recorder_.record_link_presence(call.id);
  }
  co_return NoMessage();
}

}  // namespace playhead
