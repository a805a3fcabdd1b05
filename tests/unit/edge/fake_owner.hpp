#pragma once

#include <set>

#include "coordination/owner_client.hpp"
#include "coordination/partial_segment.hpp"
#include "core/error.hpp"
#include "indexing/film_indexes.hpp"
#include "support/test_segments.hpp"

namespace playhead {

struct OwnerState {
  /// Every statement that an edge has passed on.
  std::vector<Statement> statements;
  std::set<AccountId> members;
  std::set<ViewerKey> established_viewers;
  std::set<ViewerKey> released_viewers;
  std::set<ViewerKey> closed_viewers;
  std::set<std::int64_t> produced_indexes;
  /// `produced_indexes` does not apply to this rendition.
  RenditionId unproduced_rendition;
  /// How many produced segments the edges have fetched.
  std::int64_t fetch_count = 0;
  std::optional<Error> refusal;
  Duration refusal_delay{};
  std::optional<Error> timeline_refusal;
  std::optional<TimelineCuts> cuts;
  std::optional<SegmentIndex> cheapest_seek_point;
  std::vector<RenditionId> slow_renditions;
  Json preparation_progress;
  /// What the latest call of follow_encoder() has returned.
  std::weak_ptr<PartialSegment> fragments;
};

/// One edge's connection to a shared OwnerState.
class FakeOwner final : public OwnerClient, public FilmIndexes {
 public:
  FakeOwner(EventLoop& loop, OwnerState& state) : loop_(loop), state_(state) {}

  void set_playhead(const FilmId& /*film*/, const ViewerKey& viewer, const Playhead& playhead) override {
    if (playhead.is_established()) {
      state_.established_viewers.insert(viewer);
    }
    state_.statements.push_back(playhead.statement);
    state_.members.insert(playhead.member);
  }
  void release_playhead(const FilmId& /*film*/, const ViewerKey& viewer) override {
    state_.released_viewers.insert(viewer);
  }
  void close_playhead(const FilmId& /*film*/, const ViewerKey& viewer) override {
    state_.closed_viewers.insert(viewer);
  }

  Task<Bytes> wait_for_segment(SegmentKey key, TimePoint deadline, std::stop_token stop) override {
    co_await wait_until_saved(key, deadline, std::move(stop));
    ++state_.fetch_count;
    co_return make_test_bytes(key);
  }
  Task<> wait_until_saved(SegmentKey key, TimePoint deadline, std::stop_token stop) override {
    while (!state_.produced_indexes.contains(key.index.value) || key.track.rendition == state_.unproduced_rendition) {
      if (state_.refusal || loop_.now() >= deadline) {
        co_await loop_.sleep_for(state_.refusal_delay);
        throw state_.refusal.value_or(Error(ErrorCode::timeout, "the segment was not produced"));
      }
      co_await loop_.sleep_for(5ms, stop);
    }
  }
  std::shared_ptr<const PartialSegment> follow_encoder(const SegmentKey& /*key*/,
                                                       const RenditionId& /*video*/) override {
    const auto fragments = std::make_shared<PartialSegment>(loop_);
    state_.fragments = fragments;
    return fragments;
  }
  Task<std::shared_ptr<const FilmRecord>> load_timeline(std::shared_ptr<const FilmRecord> film, TimePoint /*deadline*/,
                                                        std::stop_token /*stop*/) override {
    if (state_.timeline_refusal) {
      throw Error(*state_.timeline_refusal);
    }
    if (!state_.cuts) {
      co_return film;
    }
    const auto complete = std::make_shared<FilmRecord>(*film);
    complete->info.timeline.set_cuts(*state_.cuts);
    co_return complete;
  }
  Task<Bytes> load_init_segment(TrackKey track, std::stop_token stop) override {
    return wait_for_segment({track, init_segment_index}, no_deadline, stop);
  }

  Task<std::optional<SegmentIndex>> find_seek_point(FilmId /*film*/, SeekQuery /*query*/) override {
    if (!state_.cheapest_seek_point) {
      throw Error(ErrorCode::timeout, "the owner does not answer");
    }
    co_return state_.cheapest_seek_point;
  }
  Task<Bytes> read_file(FilmId /*film*/, const FileRead& /*read*/, TimePoint /*deadline*/,
                        std::stop_token /*stop*/) override {
    throw std::logic_error("unexpected call");
  }
  Task<bool> admit_reader(FilmId /*film*/, const FileReader& /*reader*/) override {
    throw std::logic_error("unexpected call");
  }
  Task<Json> explain_wait(SegmentKey key) override { co_return key; }
  Task<std::vector<RenditionId>> list_slow_renditions(FilmId /*film*/) override { co_return state_.slow_renditions; }
  Task<Json> describe_film(FilmId /*film*/) override { throw std::logic_error("unexpected call"); }
  Task<Json> prepare_film(FilmId /*film*/, std::vector<RenditionId> /*renditions*/) override {
    co_return state_.preparation_progress;
  }
  void request_profile_move(const SegmentKey& /*missing*/) override {}
  Task<std::shared_ptr<const MediaIndex>> load_media_index(FilmId /*film*/, ProfileId /*profile*/,
                                                           std::stop_token /*stop*/) override {
    throw std::logic_error("unexpected call");
  }

 private:
  EventLoop& loop_;
  OwnerState& state_;
};

}  // namespace playhead
