#pragma once

#include "core/future.hpp"
#include "replication/segment_messages.hpp"

namespace playhead {

/// The segments that this host is getting from other sites. A new segment is wanted by its replica host and by the
/// site's viewers at the same moment, and whichever asks second waits for the first instead of fetching it again.
class SiteImports {
 public:
  /// One transfer. Its result stays available while this lives.
  struct Import {
    Future<OptionalSegment> segment;
    Subscription registration;
  };

  explicit SiteImports(EventLoop& loop) : loop_(loop) {}

  Import begin_import(const SegmentKey& key) {
    const Future<OptionalSegment> segment(loop_);
    return {segment, Subscription([this, segment, entry = imports_.emplace(key, segment)] {
              segment.set_value();
              imports_.erase(entry);
            })};
  }

  /// Returns nullopt if there is no import of `key`, or if it fails or is late.
  Task<OptionalSegment> join_import(SegmentKey key) {
    const auto found = imports_.find(key);
    try {
      co_return found == imports_.end() ? std::nullopt : co_await found->second.get(loop_.now() + join_timeout);
    } catch (const Error&) {
      co_return std::nullopt;
    }
  }

 private:
  /// A new connection between sites takes five round trips.
  static constexpr Duration join_timeout = 200ms;

  EventLoop& loop_;
  std::multimap<SegmentKey, Future<OptionalSegment>> imports_;
};

}  // namespace playhead
