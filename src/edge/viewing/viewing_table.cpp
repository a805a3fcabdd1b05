#include "edge/viewing/viewing_table.hpp"

#include <charconv>
#include <ranges>

#include "edge/viewing/playback_metrics.hpp"
#include "planner/original_file.hpp"

namespace playhead {
namespace {

constexpr std::size_t max_closed_key_count = 20'000;
constexpr std::size_t max_played_link_count = 20'000;

void end_generation(Viewing& viewing) { std::exchange(viewing.generation_ended, {}).request_stop(); }

/// Updates the metrics for the time from the viewing's statement to `next`. A wait after a seek is no stall.
void record_playback(Viewing& viewing, const Playhead& next) {
  const auto& [played, stalled, stalls] = get_playback_metrics();
  const Statement& previous = viewing.playhead.statement;
  const bool was_playing = previous.state == PlaybackState::playing;
  if (!was_playing && !viewing.is_stalled) {
    return;
  }
  (was_playing ? played : stalled).Increment(to_seconds(next.stated_at - viewing.playhead.stated_at));
  viewing.is_stalled =
      next.statement.state == PlaybackState::waiting && next.statement.generation == previous.generation;
  if (was_playing && viewing.is_stalled) {
    stalls.Increment();
  }
}

}  // namespace

ViewingTable::ViewingTable(EventLoop& loop, OwnerClient& owners, const EdgeOptions& options, std::string incarnation)
    : loop_(loop),
      owners_(owners),
      options_(options),
      incarnation_(std::move(incarnation)),
      started_at_(loop.now()),
      closed_keys_(max_closed_key_count),
      played_link_keys_(max_played_link_count) {}

std::shared_ptr<Viewing> ViewingTable::find_viewing(const ViewerKey& key) const {
  const auto found = viewings_.find(key);
  return found == viewings_.end() ? nullptr : found->second;
}

const ViewingId* ViewingTable::find_id(const std::string& text) const {
  const auto viewing = find_viewing(compute_viewer_key(text));
  // A link's successor has the same key.
  return viewing && viewing->id.text == text ? &viewing->id : nullptr;
}

bool ViewingTable::is_closed(const ViewerKey& key) const {
  const auto viewing = find_viewing(key);
  return viewing ? viewing->is_closed : closed_keys_.find(key).has_value();
}

void ViewingTable::require_open(const ViewerKey& key) const {
  if (is_closed_by_minority(key)) {
    throw Error(ErrorCode::viewing_closed, "the viewing's host could not reach most of the fleet; open a new viewing",
                {{"reason", "partition"}});
  }
  if (is_closed(key)) {
    throw Error(ErrorCode::viewing_closed, "the viewing has been closed");
  }
}

std::int64_t ViewingTable::count_attached() const {
  return std::ranges::count_if(viewings_ | std::views::values, &Viewing::is_attached);
}

void ViewingTable::record_played_link(const ViewerKey& key) {
  if (!has_link_played(key)) {
    played_link_keys_.insert(key, {}, 1);
    ++played_link_count_;
  }
}

std::vector<ViewerKey> ViewingTable::list_played_links() const {
  const auto entries = played_link_keys_.list_entries();
  const auto keys = std::views::keys(entries);
  return {keys.begin(), keys.end()};
}

std::string ViewingTable::issue_restate_token() const {
  return fmt::format("{}{}.", incarnation_, (loop_.now() - started_at_).count());
}

bool ViewingTable::is_fresh(std::string_view restate_token) const {
  const std::size_t offset = restate_token.find(incarnation_);
  if (offset == std::string_view::npos) {
    return false;
  }
  const std::string_view digits = restate_token.substr(offset + incarnation_.size());
  Duration::rep issued_after = 0;
  return std::from_chars(digits.begin(), digits.end(), issued_after).ec == std::errc() &&
         Duration(issued_after) > loop_.now() - started_at_ - options_.viewing_expiry;
}

std::shared_ptr<Viewing> ViewingTable::merge_statement(const ViewingId& id, const Playhead& playhead,
                                                       std::string_view restate_token) {
  std::shared_ptr<Viewing> viewing = find_viewing(id.key);
  if (!viewing && is_fresh(restate_token) && !is_closed(id.key)) {
    viewing = create_viewing(id);
  }
  if (!viewing || viewing->is_closed || !playhead.statement.is_newer_than(viewing->playhead.statement)) {
    return viewing;
  }
  // LinkSteering counts for a plain link, whose statements do not tell a stall from a seek.
  if (viewing->is_attached && id.claims.plain_rendition.value_or(original_rendition) == original_rendition) {
    record_playback(*viewing, playhead);
  }
  if (playhead.statement.generation > viewing->playhead.statement.generation) {
    end_generation(*viewing);
    // A link opens long before anybody waits.
    viewing->unserved_since = id.claims.is_link() ? std::nullopt : std::optional(playhead.stated_at);
  } else if (viewing->playhead.statement.state == PlaybackState::waiting &&
             playhead.statement.state == PlaybackState::playing) {
    // Another host may have served the segment.
    viewing->unserved_since.reset();
  }
  viewing->playing_since = playhead.statement.state == PlaybackState::playing
                               ? std::optional(viewing->playing_since.value_or(playhead.stated_at))
                               : std::nullopt;
  viewing->playhead = {playhead.statement, playhead.stated_at, id.claims.member,
                       playhead.was_established || viewing->playhead.is_established()};
  restart_expiry_timer(*viewing);
  if (viewing->is_forwarded) {
    send_to_owner(*viewing);
  }
  return viewing;
}

void ViewingTable::restore_closed_keys(const ClosedKeys& keys) {
  for (const auto& [key, is_by_minority] : keys) {
    closed_keys_.insert(key, is_by_minority, 1);
  }
}

void ViewingTable::close_viewing(const ViewingId& id, bool is_by_minority) {
  if (!closed_keys_.find(id.key).has_value()) {
    closed_keys_.insert(id.key, is_by_minority, 1);
    ++close_count_;
  }
  if (const auto viewing = find_viewing(id.key); viewing && !viewing->is_closed) {
    viewing->is_closed = true;
    viewing->closed_at = loop_.now();
    end_viewing(*viewing);
    if (viewing->is_forwarded) {
      owners_.close_playhead(id.claims.film, id.key);
    }
  }
}

void ViewingTable::forward_statements(Viewing& viewing) const {
  if (!std::exchange(viewing.is_forwarded, true)) {
    send_to_owner(viewing);
  }
}

void ViewingTable::stop_forwarding(Viewing& viewing) const {
  if (std::exchange(viewing.is_forwarded, false)) {
    owners_.release_playhead(viewing.id.claims.film, viewing.id.key);
  }
}

void ViewingTable::send_to_owner(const Viewing& viewing) const {
  owners_.set_playhead(viewing.id.claims.film, viewing.id.key, viewing.playhead);
}

std::shared_ptr<Viewing> ViewingTable::create_viewing(const ViewingId& id) {
  std::int64_t& open_count = open_counts_by_member_[id.claims.member];
  if (open_count >= options_.max_viewings_per_token) {
    throw Error(ErrorCode::limit_exceeded,
                fmt::format("the token or its sub claim already has {} open viewings (edge.max_viewings_per_token)",
                            open_count));
  }
  ++open_count;
  const auto viewing = viewings_[id.key] = std::make_shared<Viewing>(id, loop_.now());
  restart_expiry_timer(*viewing);
  return viewing;
}

void ViewingTable::restart_expiry_timer(Viewing& viewing) {
  viewing.expiry_timer =
      loop_.schedule(loop_.now() + options_.viewing_expiry, [this, key = viewing.id.key] { expire_viewing(key); });
}

void ViewingTable::expire_viewing(const ViewerKey& key) {
  const std::shared_ptr<Viewing> viewing = viewings_.extract(key).mapped();
  if (!viewing->is_closed) {
    end_viewing(*viewing);
    stop_forwarding(*viewing);
  }
}

void ViewingTable::end_viewing(Viewing& viewing) {
  viewing.is_attached = false;
  end_generation(viewing);
  if (--open_counts_by_member_[viewing.id.claims.member] == 0) {
    open_counts_by_member_.erase(viewing.id.claims.member);
  }
}

}  // namespace playhead
