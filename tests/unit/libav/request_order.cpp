#include "unit/libav/request_order.hpp"

#include <random>

#include <gtest/gtest.h>

namespace playhead {
namespace {

/// Returns no output if the last of `renditions` is refused.
RenditionBytes request_segment(FilmEncoder& encoder, SegmentIndex index, const std::vector<RenditionId>& renditions) {
  EncodeMonitor monitor;
  try {
    return encoder.encode_segment(index, renditions, monitor);
  } catch (const Error& error) {
    EXPECT_EQ(error.get_origin(), FailureOrigin::source) << error.what();
    return {};
  }
}

/// Returns the renditions of one job, with `own` last.
std::vector<RenditionId> choose_job(const std::vector<Rendition>& all, const Rendition& own, std::mt19937& random) {
  const bool is_ladder = own.is_transcode() && random() % 2 == 0;
  std::vector<RenditionId> renditions;
  for (const Rendition& other : all) {
    if (other.id != own.id &&
        (other.kind == RenditionKind::video ? is_ladder && other.is_transcode() : random() % 4 == 0)) {
      renditions.push_back(other.id);
    }
  }
  renditions.push_back(own.id);
  return renditions;
}

}  // namespace

void expect_order_independence(IndexedFilm& film, int round_count,
                               const std::vector<RenditionBytes>& known_references) {
  const auto segment_count = std::ssize(film.media.segments);
  std::vector<RenditionBytes> references = known_references;
  references.resize(segment_count);
  // A refusal has no bytes.
  const auto get_reference = [&](SegmentIndex index, const RenditionId& id) {
    RenditionBytes& outputs = references.at(index.value);
    if (!outputs.contains(id)) {
      outputs[id] = request_segment(*film.open_encoder(), index, {id})[id];
    }
    return outputs.at(id);
  };
  std::mt19937 random(segment_count);
  std::vector<Rendition> all = film.media.info.list_all_renditions();
  std::unique_ptr<FilmEncoder> encoder = film.open_encoder();
  for (int round = 0; round < round_count; ++round) {
    std::ranges::shuffle(all, random);
    for (const Rendition& own : all) {
      encoder = random() % 8 == 0 ? film.open_encoder() : std::move(encoder);
      const auto begin = static_cast<std::int64_t>(random() % segment_count);
      const auto end = std::min(begin + 2 + static_cast<std::int64_t>(random() % 2), segment_count);
      for (SegmentIndex index(begin); index.value < end; ++index) {
        RenditionBytes outputs = request_segment(*encoder, index, choose_job(all, own, random));
        outputs.try_emplace(own.id);
        for (const auto& [id, bytes] : outputs) {
          EXPECT_TRUE(bytes == get_reference(index, id))
              << "segment " << index.value << " of " << id.value << " differs in round " << round;
        }
      }
    }
  }
}

}  // namespace playhead
