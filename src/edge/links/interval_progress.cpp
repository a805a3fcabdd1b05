#include "edge/links/interval_progress.hpp"

#include "core/failure_policy.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr const char* file_name = "link-progress";
constexpr Duration save_timeout = 100ms;
/// The sender may be starting, and then accepts connections without answering.
constexpr Duration call_timeout = 1s;

}  // namespace

IntervalProgress::IntervalProgress(Rpc& rpc, const LinkHomes& homes)
    : rpc_(rpc), homes_(homes), loop_(rpc.get_loop()), changed_(loop_), saved_(loop_) {
  rpc.register_method(store_copy_method, [this](const Copy& copy, const RpcContext&) {
    copies_.insert(copy.link, copy, 1);
    return NoMessage();
  });
  rpc.register_method(get_copy_method,
                      [this](const ViewerKey& link, const RpcContext&) { return copies_.find(link).value_or(Copy()); });
  rpc.register_method(get_interrupted_method,
                      [this](const ViewerKey& link, const RpcContext&) { return find_interrupted(link); });
}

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

SegmentRange IntervalProgress::find_interrupted(const ViewerKey& link) const {
  const auto found = entries_.find(link);
  return found != entries_.end() && found->second.is_interrupted ? found->second.unsent : SegmentRange();
}

Task<SegmentRange> IntervalProgress::fetch_interrupted(ViewingId id, SegmentIndex end) const {
  std::vector<Future<Copy>> replies;
  for (const HostId& host : list_copy_hosts(id)) {
    replies.push_back(start_task(loop_, rpc_.call(host, get_copy_method, id.key, {call_timeout})));
  }
  Copy latest;
  for (const Future<Copy>& reply : replies) {
    try {
      if (Copy copy = co_await reply.get(); copy.unsent.end == end && copy.unsent.begin >= latest.unsent.begin) {
        latest = std::move(copy);
      }
    } catch (const Error& error) {
      log_debug("link_progress_not_fetched", {{"viewer", id.key}, {"cause", error.to_json()}});
    }
  }
  try {
    // A copy can be out of date, so it counts only if the sender does not answer.
    if (!latest.unsent.empty()) {
      latest.unsent = co_await rpc_.call(latest.sender, get_interrupted_method, id.key, {call_timeout});
    }
  } catch (const Error& error) {
    log_debug("link_progress_not_fetched", {{"viewer", id.key}, {"cause", error.to_json()}});
  }
  co_return latest.unsent;
}

void IntervalProgress::set_unsent(const ViewingId& id, SegmentRange unsent) {
  if (!unsent.empty()) {
    entries_[id.key] = {unsent, id.claims.expires_at_s, false};
  } else if (entries_.erase(id.key) == 0) {
    return;
  }
  note_change();
  for (const HostId& host : list_copy_hosts(id)) {
    start_task(loop_, rpc_.call(host, store_copy_method, {id.key, rpc_.get_local_host(), unsent}, {call_timeout}));
  }
}

std::set<HostId> IntervalProgress::list_copy_hosts(const ViewingId& id) const {
  const HostId home = homes_.find_home(id);
  return {home, homes_.find_home(id, {home})};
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
      report_routine_failure("link_progress_not_saved", exception);
    }
    saved_change_count_ = count;
    saved_.notify_all();
  }
}

}  // namespace playhead
