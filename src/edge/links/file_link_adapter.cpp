#include "edge/links/file_link_adapter.hpp"

#include "coordination/file_protocol.hpp"
#include "core/linked_stop_source.hpp"
#include "edge/links/gradual_writer.hpp"
#include "edge/links/plain_link_adapter.hpp"

namespace playhead {

struct FileLinkAdapter::ReadHistory {
  /// The latest position that this host has reported.
  Playhead playhead{.statement = {.state = PlaybackState::paused}};
  std::int64_t response_count = 0;
  /// The number of the response that steers, or 0. `superseded` is requested, and then replaced, when that changes.
  std::int64_t steering_number = 0;
  std::stop_source superseded;
  /// The position up to which that response has read.
  double read_s = 0;
  bool is_admitted = false;
  TimePoint next_use_report_time = TimePoint::min();
  /// Makes the statement that holds unless a read begins or ends first.
  Subscription statement_timer;
};

namespace {

constexpr std::int64_t part_size = 1 << 20;
constexpr std::int64_t stored_read_ahead_size = 4 * part_size;
/// The most film in one write. It takes 0.5 s at the paced rate.
constexpr double write_film_duration_s = 4;
/// A player that is still reading from the file's start after this time plays from there.
constexpr Duration header_read_duration = 1s;
/// A read that returns within this time was of bytes that the owner had, so it is no wait.
constexpr Duration quick_read_duration = 30ms;
/// How long a read yields the swarm to other members. It is well within the time after which players give up.
constexpr Duration maximum_yield_duration = 15s;
/// Well within the expiry of a viewing.
constexpr Duration heartbeat_interval = 10s;
constexpr Duration use_report_interval = 1s;

}  // namespace

class FileLinkAdapter::Response : public std::enable_shared_from_this<Response> {
 public:
  Response(FileLinkAdapter& adapter, FileRequest request)
      : adapter_(adapter),
        loop_(adapter.loop_),
        request_(std::move(request)),
        number_(++adapter.response_count_),
        history_(adapter.find_or_create_history(request_.id.key)) {
    if (history_->response_count >= adapter.max_response_count_) {
      throw Error(
          ErrorCode::limit_exceeded,
          fmt::format("the viewing already has {} held requests (edge.max_held_requests)", history_->response_count));
    }
    ++history_->response_count;
    response_counter_ = Subscription([history = history_] { --history->response_count; });
  }

  /// Returns the next bytes from `offset`. It retries on the player's behalf until `deadline`.
  static Task<Bytes> read_part(std::shared_ptr<Response> self, std::int64_t offset, TimePoint deadline) {
    const TimePoint yield_end = self->loop_.now() + (deadline == no_deadline ? maximum_yield_duration : Duration());
    for (ExponentialBackoff backoff = make_coordination_backoff();;) {
      bool is_failure = false;
      try {
        Bytes part = co_await self->steer_and_read(offset, deadline, self->loop_.now() < yield_end);
        co_return co_await self->request_.admit_bytes(std::move(part));
      } catch (const Error& error) {
        if (!is_retryable(error.get_code()) || error.get_code() == ErrorCode::over_capacity) {
          throw;
        }
        if (self->loop_.now() >= deadline || self->request_.disconnected.stop_requested()) {
          throw Error(ErrorCode::hold_timeout, fmt::format("offset {} of the file is not ready yet", offset));
        }
        is_failure = error.get_code() != ErrorCode::timeout;
      }
      if (is_failure) {
        co_await backoff.wait(self->loop_);
      }
    }
  }

  static Task<> write_parts(std::shared_ptr<Response> self, std::shared_ptr<Bytes> first_part,
                            BodyStream::Writer write_to_client) {
    Bytes part = std::exchange(*first_part, {});
    const FileRequest& request = self->request_;
    const BodyStream::Writer write = std::bind_front(&Response::write_while_open, self, std::move(write_to_client));
    for (std::int64_t offset = request.range.begin; (offset += std::ssize(part)) < request.range.end;) {
      // FFmpeg would take an aborted response for the film's end, so only the player ends the wait.
      const auto next = start_task(self->loop_, read_part(self, offset, no_deadline));
      co_await write_until_ready(write, part, request.partition ? request.partition->get_bytes_per_second() : 0, next,
                                 self->loop_);
      part = co_await next.get();
    }
    co_await write(part);
  }

 private:
  /// A paced write cannot be aborted, so a revocation is checked for between short ones.
  Task<> write_while_open(const BodyStream::Writer& write, Bytes part) const {
    const double paced_size =
        request_.partition ? write_film_duration_s * request_.partition->get_bytes_per_second() : part_size;
    const auto size = static_cast<std::size_t>(paced_size) + 1;
    for (std::size_t offset = 0; offset < part.size(); offset += size) {
      adapter_.viewings_.require_open(request_.id.key);
      co_await write(part.slice(offset, size));
    }
  }

  Task<Bytes> steer_and_read(std::int64_t offset, TimePoint deadline, bool may_yield) {
    const FilmId& film = request_.id.claims.film;
    const ByteRange rest{offset, request_.range.end};
    adapter_.viewings_.require_open(request_.id.key);
    try_to_steer(offset);
    // Any other read reports a position.
    if (!(is_steering() && history_->is_admitted) && loop_.now() >= history_->next_use_report_time) {
      history_->next_use_report_time = loop_.now() + use_report_interval;
      adapter_.steering_.report_use(request_.id);
    }
    Bytes bytes;
    if (!request_.file_index) {
      bytes = co_await adapter_.read_stored_(film, rest.intersect({offset, offset + stored_read_ahead_size}),
                                             request_.disconnected);
    }
    if (bytes.empty()) {
      const bool needs_admission = is_steering() && !history_->is_admitted;
      if (needs_admission) {
        co_await request_admission(offset);
      }
      const LinkedStopSource stop(request_.disconnected, history_->superseded.get_token());
      FileRead read = make_read(rest.intersect({offset, offset + part_size}));
      read.source_tag = get_source_tag(request_.id.claims.profile);
      read.may_yield = may_yield;
      const ScopeExit on_exit([this] { schedule_pause(); });
      bytes = co_await adapter_.owners_.read_file(film, read, deadline, stop.get_token());
    } else if (is_steering()) {
      history_->is_admitted = true;
    }
    if (bytes.empty()) {
      throw Error(ErrorCode::source_damaged, fmt::format("the file ends before offset {}", offset));
    }
    request_.require_source();
    bytes = bytes.slice(0, part_size);
    has_begun_ = true;
    if (is_steering() && history_->is_admitted) {
      state_position(infer_position_s(offset), PlaybackState::playing);
      history_->read_s = request_.partition->find_position_s(offset + std::ssize(bytes));
      schedule_pause();
    }
    co_return bytes;
  }

  bool is_steering() const { return history_->steering_number == number_; }

  /// Makes this response the one that steers, if it is the newest and reads the film's frames.
  void try_to_steer(std::int64_t offset) {
    ReadHistory& history = *history_;
    const FilePartition* partition = request_.partition.get();
    if (partition == nullptr || history.steering_number >= number_ || partition->is_trailer(request_.range.begin) ||
        (partition->is_header(request_.range.begin) && loop_.now() < start_time_ + header_read_duration)) {
      return;
    }
    steering_ = {};
    history.steering_number = number_;
    std::exchange(history.superseded, {}).request_stop();
    steering_ = Subscription([history = history_, number = number_] {
      history->steering_number = history->steering_number == number ? 0 : history->steering_number;
    });
    const double position_s = partition->find_position_s(offset);
    const bool is_sequential = history.playhead.get_position_s(loop_.now()) <= position_s &&
                               position_s <= history.read_s + heartbeat_tolerance_s;
    if (!is_sequential) {
      // A player that seeks to an exact time decodes up to a whole keyframe interval before it shows a picture.
      const auto points = partition->get_timeline().find_seek_points(position_s + 1, position_s + max_link_buffer_s);
      preroll_end_s_ = points.empty() ? position_s : partition->get_timeline().get_segment_start_s(points.front());
    }
    history.read_s = position_s;
  }

  /// Throws ErrorCode::over_capacity if the swarm is full, unless the response can continue without an admission.
  Task<> request_admission(std::int64_t offset) const {
    const FileReader reader{request_.id.claims.member, request_.partition->find_position_s(offset)};
    if (co_await adapter_.steering_.has_played(request_.id) ||
        co_await adapter_.owners_.admit_reader(request_.id.claims.film, reader)) {
      history_->is_admitted = true;
    } else if (!has_begun_ && !request_.partition->is_header(request_.range.begin)) {
      // A refusal would cut a response short once it has begun. A read of the header reveals no position.
      throw Error(ErrorCode::over_capacity, "the film's swarm is too slow for a further position");
    }
  }

  /// Returns a read with the priority of the playhead, and schedules the statement that it implies.
  FileRead make_read(ByteRange range) const {
    const Playhead& playhead = history_->playhead;
    FileRead read{request_.file_index, range, Urgency::waiting, start_time_ - loop_.now()};
    if (is_steering() && !history_->is_admitted) {
      // It gets only the throughput that the admitted viewers leave.
      read.urgency = Urgency::speculative;
    } else if (is_steering()) {
      const double position_s = infer_position_s(range.begin);
      const double lead_s = request_.partition->find_position_s(range.begin) - position_s;
      if (lead_s > 0) {
        read.urgency = Urgency::playback;
      }
      const bool is_waiting = playhead.statement.state == PlaybackState::waiting;
      read.due_in = lead_s > 0 || !is_waiting ? from_seconds(lead_s) : playhead.stated_at - loop_.now();
      schedule_statement(quick_read_duration, position_s, lead_s > 0 ? PlaybackState::playing : PlaybackState::waiting);
    } else if (history_->steering_number > number_ || request_.file_index) {
      read.urgency = Urgency::playback;
      read.due_in = from_seconds(max_link_buffer_s);
    }
    return read;
  }

  /// Returns where a player is that reads at `offset`.
  double infer_position_s(std::int64_t offset) const {
    const double read_s = request_.partition->find_position_s(offset);
    return read_s <= preroll_end_s_
               ? read_s
               : std::clamp(history_->playhead.get_position_s(loop_.now()), read_s - max_link_buffer_s, read_s);
  }

  /// Without a further read, the player has stopped by the time that its clock reaches the bytes that it has read.
  void schedule_pause() const {
    if (is_steering() && history_->is_admitted) {
      const double lead_s = std::max(history_->read_s - history_->playhead.get_position_s(loop_.now()), 0.0);
      schedule_statement(from_seconds(lead_s + heartbeat_tolerance_s), history_->read_s, PlaybackState::paused);
    }
  }

  void state_position(double position_s, PlaybackState state) const {
    adapter_.state_position(request_.id, *history_, start_time_, position_s, state);
  }

  void schedule_statement(Duration delay, double position_s, PlaybackState state) const {
    history_->statement_timer =
        loop_.schedule(loop_.now() + delay, std::bind_front(&FileLinkAdapter::state_position, &adapter_, request_.id,
                                                            std::ref(*history_), start_time_, position_s, state));
  }

  FileLinkAdapter& adapter_;
  EventLoop& loop_;
  FileRequest request_;
  std::int64_t number_;
  TimePoint start_time_ = loop_.now();
  std::shared_ptr<ReadHistory> history_;
  Subscription response_counter_;
  /// Lets an older response steer again once this one has ended.
  Subscription steering_;
  /// The response has sent bytes, so it is not refused.
  bool has_begun_ = request_.is_resumed;
  /// Up to this position, the player is waiting for whatever it reads.
  double preroll_end_s_ = -1;
};

std::shared_ptr<FileLinkAdapter::ReadHistory> FileLinkAdapter::find_or_create_history(const ViewerKey& key) {
  std::shared_ptr<ReadHistory> history = histories_.find(key).value_or(nullptr);
  if (!history) {
    history = std::make_shared<ReadHistory>();
    histories_.insert(key, history, 1);
  }
  return history;
}

/// It leaves out a statement that the clocked playhead implies, except as a heartbeat.
void FileLinkAdapter::state_position(const ViewingId& id, ReadHistory& history, TimePoint requested_at,
                                     double position_s, PlaybackState state) {
  Playhead& playhead = history.playhead;
  if (state != playhead.statement.state ||
      std::abs(position_s - playhead.get_position_s(loop_.now())) > heartbeat_tolerance_s ||
      loop_.now() > playhead.stated_at + heartbeat_interval) {
    playhead = {.statement = {.position_s = position_s, .state = state}, .stated_at = loop_.now()};
    steering_.report_position(id, {loop_.now() - requested_at, position_s, state});
  }
}

Task<BodyStream> FileLinkAdapter::open_stream(FileRequest request, TimePoint deadline, bool can_redirect) {
  const ByteRange range = request.range;
  const auto response = std::make_shared<Response>(*this, std::move(request));
  Bytes first_part;
  try {
    first_part = co_await Response::read_part(response, range.begin, deadline);
  } catch (const Error& error) {
    if (can_redirect || error.get_code() != ErrorCode::hold_timeout) {
      throw;
    }
  }
  co_return BodyStream{
      range.size(), std::bind_front(&Response::write_parts, response, std::make_shared<Bytes>(std::move(first_part)))};
}

}  // namespace playhead
