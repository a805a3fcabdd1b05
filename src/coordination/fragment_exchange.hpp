#pragma once

#include <set>

#include "coordination/partial_segment.hpp"
#include "coordination/protocol.hpp"

namespace playhead {

/// Carries the fragments of unsaved segments from their encoder host to the edges whose viewers wait for them.
///
/// A host reads a segment once for all of its viewers, by offset, so a failed call or a new encoder loses nothing. It
/// serves a few other hosts and redirects the rest to those, so the readers of a premiere form a tree. Nothing depends
/// on it: a request that gets no fragments still gets the saved segment.
class FragmentExchange {
 public:
  /// Returns the host that encodes the segment, or nullopt if there is none yet.
  using EncoderFinder = std::function<Task<std::optional<HostId>>()>;
  using FragmentWriter = std::function<void(const RenditionId&, const Bytes&)>;

  /// The hosts to which one host sends a segment's fragments.
  static constexpr std::size_t maximum_recipient_count = 6;

  explicit FragmentExchange(Rpc& rpc);

  /// Returns the function to which a job for `key` passes the verified fragments of each of its renditions, in order.
  FragmentWriter make_writer(const SegmentKey& key);
  /// The result receives the fragments of `key` while it lives.
  std::shared_ptr<const PartialSegment> follow_segment(const SegmentKey& key, EncoderFinder find_encoder);

 private:
  struct ReadRequest {
    SegmentKey key;
    std::size_t offset = 0;
    /// The hosts to which the caller was redirected without success.
    std::set<HostId> failed_hosts;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(ReadRequest, key, offset, failed_hosts)
  };
  /// The host to ask instead, or else the bytes from the offset on, which are empty if none have come for a second.
  using ReadReply = WithPayload<std::optional<HostId>>;
  static constexpr RpcMethod<ReadRequest, ReadReply> read_method{"fragments.read_fragments"};

  /// It lives while this host has a job, a viewer or a call for the segment.
  struct Entry {
    explicit Entry(EventLoop& loop) : segment(loop) {}

    PartialSegment segment;
    /// Cancels fetch_fragments() when the last local viewer has left.
    std::weak_ptr<Subscription> fetch;
    std::vector<HostId> recipients;
    std::size_t redirect_count = 0;
  };

  std::shared_ptr<Entry> open_entry(const SegmentKey& key);
  Task<> fetch_fragments(SegmentKey key, EncoderFinder find_encoder, std::stop_token stop);
  /// Reads from `host` or its recipients until a call returns no bytes. Adds a host that fails to `request`.
  Task<> read_from_tree(HostId host, ReadRequest& request, PartialSegment& segment, std::stop_token stop);
  Task<ReadReply> serve_read(ReadRequest request, RpcContext context);

  Rpc& rpc_;
  EventLoop& loop_;
  std::map<SegmentKey, std::weak_ptr<Entry>> entries_;
};

}  // namespace playhead
