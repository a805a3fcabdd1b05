#pragma once

#include <deque>

#include "jobs/segment_job.hpp"
#include "source/source_stream.hpp"

namespace playhead {

/// Passes a job's fragments on, in order, once every source byte that the worker had read before each is verified.
/// After a corrupt byte it passes on nothing more.
class FragmentVerifier : public std::enable_shared_from_this<FragmentVerifier> {
 public:
  FragmentVerifier(EventLoop& loop, std::shared_ptr<SourceStream> source, SegmentJob::FragmentHandler on_verified,
                   std::stop_token stop)
      : loop_(loop), source_(std::move(source)), on_verified_(std::move(on_verified)), stop_(std::move(stop)) {}

  void add_fragment(const RenditionId& rendition, const Bytes& fragment);

 private:
  static Task<> verify_fragments(std::shared_ptr<FragmentVerifier> self);

  EventLoop& loop_;
  std::shared_ptr<SourceStream> source_;
  SegmentJob::FragmentHandler on_verified_;
  std::stop_token stop_;
  /// It is not empty while verify_fragments() runs, and after that has failed.
  std::deque<std::pair<RenditionId, Bytes>> pending_;
};

}  // namespace playhead
