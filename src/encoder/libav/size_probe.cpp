#include "encoder/libav/size_probe.hpp"

#include <numeric>

extern "C" {
#include <libavutil/imgutils.h>
}

#include "encoder/libav/codec.hpp"
#include "encoder/libav/x264_encoder.hpp"

namespace playhead {
namespace {

/// The mosaic has this many tiles in each direction.
constexpr int grid_size = 3;
constexpr int tile_count = grid_size * grid_size;
constexpr int macroblock_size = 16;
/// In a smaller tile, too much of the motion crosses an edge.
constexpr int minimum_tile_size = 5 * macroblock_size;

int choose_tile_size(int picture_size) {
  const int size = std::max(picture_size / tile_count / macroblock_size * macroblock_size, minimum_tile_size);
  return std::min(size, std::max(picture_size / grid_size / 2 * 2, 2));
}

/// Returns the offset of a tile at the centre of the `index`th of `tile_count` equal bands, on the macroblock grid.
int get_tile_offset(int index, int picture_size, int tile_size) {
  const int centre = picture_size * (2 * index + 1) / (2 * tile_count);
  return std::clamp(centre - tile_size / 2, 0, picture_size - tile_size) / macroblock_size * macroblock_size;
}

}  // namespace

SizeProbe::SizeProbe(const Rendition& rendition, const Timeline& timeline)
    : tile_width_(choose_tile_size(rendition.width)),
      tile_height_(choose_tile_size(rendition.height)),
      area_ratio_(static_cast<double>(rendition.width * rendition.height) / (tile_count * tile_width_ * tile_height_)),
      encoder_(open_x264_encoder(
          rendition, timeline,
          {.thread_count = 1, .picture_size = std::pair(grid_size * tile_width_, grid_size * tile_height_)})) {}

void SizeProbe::add_frame(const AVFrame& frame) {
  const Frame mosaic = allocate_video_frame(encoder_->width, encoder_->height);
  mosaic->pts = frame.pts;
  for (int tile = 0; tile < tile_count; ++tile) {
    const int row = tile / grid_size;
    const int column = tile % grid_size;
    // Each horizontal and each vertical band of the picture gives one tile.
    const int source_x = get_tile_offset(column * grid_size + row, frame.width, tile_width_);
    const int source_y = get_tile_offset(tile, frame.height, tile_height_);
    for (const int plane : {0, 1, 2}) {
      const int shift = plane == 0 ? 0 : 1;
      const auto get_address = [=](const AVFrame& picture, int x, int y) {
        return picture.data[plane] + std::ptrdiff_t{y >> shift} * picture.linesize[plane] + (x >> shift);
      };
      av_image_copy_plane(get_address(*mosaic, column * tile_width_, row * tile_height_), mosaic->linesize[plane],
                          get_address(frame, source_x, source_y), frame.linesize[plane], tile_width_ >> shift,
                          tile_height_ >> shift);
    }
  }
  encode_mosaic(mosaic.get());
}

double SizeProbe::predict_size(std::int64_t frame_count) {
  encode_mosaic(nullptr);
  const double predicted_frames_size = std::reduce(packet_sizes_.begin() + 1, packet_sizes_.end());
  const double mean_size = predicted_frames_size / static_cast<double>(std::max(std::ssize(packet_sizes_) - 1, 1L));
  return area_ratio_ * (packet_sizes_.front() + mean_size * static_cast<double>(frame_count - 1));
}

void SizeProbe::encode_mosaic(const AVFrame* mosaic) {
  encode_frame(*encoder_, mosaic, [this](Packet packet) { packet_sizes_.push_back(packet->size); });
}

}  // namespace playhead
