#pragma once

#include <functional>

extern "C" {
#include <libavfilter/avfilter.h>
}

#include "media/container/libav.hpp"

namespace playhead {

/// A libavfilter chain that is rebuilt when the format of its input changes within a stream.
class FrameFilter {
 public:
  explicit FrameFilter(std::function<void(Frame)> on_output) : on_output_(std::move(on_output)) {}

  /// `chain` describes the filters for `frame`, from a buffer source to a buffer sink.
  void filter_frame(const AVFrame& frame, const std::string& chain);
  /// Outputs the frames that the filters hold back.
  void flush();

 private:
  void build_graph(const std::string& chain, int thread_count);
  void forward_output();

  std::function<void(Frame)> on_output_;
  std::string chain_;
  LibavPointer<AVFilterGraph, avfilter_graph_free> graph_;
  AVFilterContext* source_ = nullptr;
  AVFilterContext* sink_ = nullptr;
};

}  // namespace playhead
