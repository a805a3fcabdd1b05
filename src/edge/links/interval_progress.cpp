#include "edge/links/interval_progress.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

constexpr const char* file_name = "link-progress";
constexpr Duration save_timeout = 100ms;

}  // namespace

void IntervalProgress::persist(const StateFiles& files) {
  try {
    entries_ = files.read_json(file_name).value_or(Json(entries_));
  } catch (const std::system_error& error) {
    log_warning("link_progress_not_read", {{"reason", error.what()}});
  }
  std::erase_if(entries_,
                [](const auto& entry) { return static_cast<double>(entry.second.expires_at_s) < get_unix_time_s(); });
  is_persistent_ = true;
  loop_.supervise("edge.save_link_progress", [this, files] { return save_changes(files); });
}

SegmentRange IntervalProgress::find_interrupted(const ViewingId& id) const {
  const auto found = entries_.find(id.key);
  return found != entries_.end() && found->second.is_interrupted ? found->second.unsent : SegmentRange();
}

void IntervalProgress::set_unsent(const ViewingId& id, SegmentRange unsent) {
  if (!unsent.empty()) {
    entries_[id.key] = {unsent, id.claims.expires_at_s, false};
    note_change();
  } else if (entries_.erase(id.key) > 0) {
    note_change();
  }
}

void IntervalProgress::end_response(const ViewingId& id, SegmentIndex end) {
  if (const auto found = entries_.find(id.key); found != entries_.end() && found->second.unsent.end == end) {
    set_unsent(id, {});
  }
}

Task<> IntervalProgress::wait_until_saved() {
  const TimePoint deadline = loop_.now() + save_timeout;
  for (const std::int64_t count = change_count_; is_persistent_ && saved_change_count_ < count;) {
    if (!co_await saved_.wait(deadline)) {
      break;
    }
  }
}

void IntervalProgress::note_change() {
  ++change_count_;
  changed_.notify_all();
}

Task<> IntervalProgress::save_changes(StateFiles files) {
  for (;;) {
    while (saved_change_count_ == change_count_) {
      co_await changed_.wait(no_deadline);
    }
    const std::int64_t count = change_count_;
    const Json content = entries_;
    try {
      co_await run_blocking(loop_, [&] { files.write_json(file_name, content); });
    } catch (const std::exception& exception) {
      log_debug("link_progress_not_saved", {{"reason", exception.what()}});
    }
    saved_change_count_ = count;
    saved_.notify_all();
  }
}

}  // namespace playhead
