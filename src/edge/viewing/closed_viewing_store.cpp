#include "edge/viewing/closed_viewing_store.hpp"

#include "core/failure_policy.hpp"
#include "core/log.hpp"

namespace playhead {
namespace {

constexpr const char* closed_viewings_file_name = "closed-viewings";
constexpr const char* played_links_file_name = "played-links";
constexpr Duration save_interval = 1s;

Json read_keys(const StateFiles& files, const char* file_name) {
  try {
    return files.read_json(file_name).value_or(Json::array());
  } catch (const std::system_error& error) {
    log_warning("closed_viewings_not_read", {{"file", file_name}, {"reason", error.what()}});
    return Json::array();
  }
}

/// Returns whether the file has been written.
Task<bool> write_keys(EventLoop& loop, const StateFiles& files, const char* file_name, const auto keys) {
  try {
    co_await run_blocking(loop, [&] { files.write_json(file_name, keys); });
    co_return true;
  } catch (const std::exception& exception) {
    report_routine_failure("closed_viewings_not_saved", exception, {{"file", file_name}});
    co_return false;
  }
}

Task<> save_periodically(EventLoop& loop, StateFiles files, const ViewingTable& viewings) {
  std::int64_t saved_close_count = 0;
  for (std::int64_t saved_link_count = 0;; co_await loop.sleep_for(save_interval)) {
    if (const std::int64_t count = viewings.get_close_count(); count != saved_close_count) {
      const bool is_saved = co_await write_keys(loop, files, closed_viewings_file_name, viewings.list_closed_keys());
      saved_close_count = is_saved ? count : saved_close_count;
    }
    if (const std::int64_t count = viewings.get_played_link_count(); count != saved_link_count) {
      const bool is_saved = co_await write_keys(loop, files, played_links_file_name, viewings.list_played_links());
      saved_link_count = is_saved ? count : saved_link_count;
    }
  }
}

}  // namespace

void persist_closed_viewings(EventLoop& loop, const StateFiles& files, ViewingTable& viewings) {
  viewings.restore_closed_keys(read_keys(files, closed_viewings_file_name));
  for (const Json& key : read_keys(files, played_links_file_name)) {
    viewings.record_played_link(key.get<ViewerKey>());
  }
  loop.supervise("edge.save_closed_viewings",
                 [&loop, files, &viewings] { return save_periodically(loop, files, viewings); });
}

}  // namespace playhead
