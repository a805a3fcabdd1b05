#include "encoder/libav/frame_filter.hpp"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
}

#include "encoder/libav/settings.hpp"

namespace playhead {

void FrameFilter::filter_frame(const AVFrame& frame, const std::string& chain) {
  if (!graph_ || chain != chain_) {
    flush();
    build_graph(chain, frame.nb_samples > 0 ? 1 : codec_thread_count);
  }
  check_libav_call(av_buffersrc_write_frame(source_, &frame), "submit a frame to the filters");
  forward_output();
}

void FrameFilter::flush() {
  if (graph_) {
    check_libav_call(av_buffersrc_write_frame(source_, nullptr), "flush the filters");
    forward_output();
    graph_.reset();
  }
}

void FrameFilter::build_graph(const std::string& chain, int thread_count) {
  chain_ = chain;
  graph_.reset(avfilter_graph_alloc());
  graph_->nb_threads = thread_count;
  const std::string operation = "build the filters " + chain;
  check_libav_call(avfilter_graph_parse_ptr(graph_.get(), chain.c_str(), nullptr, nullptr, nullptr), operation,
                   ErrorCode::source_damaged);
  source_ = graph_->filters[0];
  sink_ = graph_->filters[graph_->nb_filters - 1];
  check_libav_call(avfilter_graph_config(graph_.get(), nullptr), operation, ErrorCode::source_damaged);
}

void FrameFilter::forward_output() {
  while (true) {
    Frame frame(av_frame_alloc());
    const int result = av_buffersink_get_frame(sink_, frame.get());
    if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) {
      return;
    }
    check_libav_call(result, "filter a frame");
    on_output_(std::move(frame));
  }
}

}  // namespace playhead
