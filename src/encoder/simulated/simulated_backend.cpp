#include <cstring>

#include <xxhash.h>

#include "core/error.hpp"
#include "core/hash.hpp"
#include "encoder/backend.hpp"
#include "encoder/cost_model.hpp"
#include "encoder/simulated/cpu_spender.hpp"
#include "encoder/simulated/output_size.hpp"

namespace playhead {
namespace {

/// Part of the profile. Raise it when the output or the timeline changes.
constexpr int output_version = 6;
constexpr std::size_t init_segment_size = 768;
constexpr std::int64_t read_size = 256 << 10;
/// The longest time for which each thread works without checking for cancellation.
constexpr Duration cancellation_interval = 10ms;
/// As in the x264 back end.
constexpr double fragment_duration_s = 0.125;
/// The decoder's lead, x264's lookahead and its frame threads have spent the cost of this many further frames when a
/// frame leaves the encoder; see journal/streamed-fragments.md.
constexpr std::int64_t pipeline_frame_count = 6;

/// Returns `size` bytes of the SplitMix64 sequence of `seed`.
Bytes generate_output(std::uint64_t seed, std::size_t size) {
  std::string output(size + sizeof seed, '\0');
  char* const data = output.data();
  for (std::size_t offset = 0; offset < size; offset += sizeof seed) {
    std::uint64_t word = seed += 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    word ^= word >> 31;
    std::memcpy(data + offset, &word, sizeof word);
  }
  output.resize(size);
  return Bytes(std::move(output));
}

/// Hashes a range of the source in order. The digest does not depend on how the reads are split.
class RangeHasher {
 public:
  RangeHasher(SourceReader& source, ByteRange range) : source_(source), range_(range), offset_(range.begin) {
    XXH3_64bits_reset(state_.get());
    source_.prefetch(range.begin, range.size());
  }

  /// Blocks until the first `share_count` of `total_count` equal shares of the range are hashed.
  void read_shares(std::int64_t share_count, std::int64_t total_count) {
    while (offset_ < range_.begin + (range_.size() * share_count + total_count - 1) / total_count) {
      const auto size = source_.read(offset_, std::span(buffer_).first(std::min(read_size, range_.end - offset_)));
      if (size == 0) {
        throw Error(ErrorCode::source_damaged, fmt::format("the source ends before offset {}", range_.end));
      }
      XXH3_64bits_update(state_.get(), buffer_.data(), size);
      offset_ += static_cast<std::int64_t>(size);
    }
  }

  std::uint64_t get_digest() const { return XXH3_64bits_digest(state_.get()); }

 private:
  SourceReader& source_;
  ByteRange range_;
  std::int64_t offset_;
  std::vector<char> buffer_ = std::vector<char>(std::min(read_size, range_.size()));
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(), &XXH3_freeState};
};

/// What the film encoders of one back end share. A change of film is a reposition, even if the film is still open.
struct EncoderState {
  using Position = std::tuple<std::int64_t, RenditionId, SegmentIndex>;

  std::int64_t byte_divisor = 1;
  double cost_factor = 1;
  std::unique_ptr<CpuSpender> spender;
  std::int64_t opened_film_count = 0;
  /// The film number, rendition and index of the segment that costs no start and no pre-roll.
  std::optional<Position> successor;
};

class SimulatedFilmEncoder final : public FilmEncoder {
 public:
  SimulatedFilmEncoder(std::shared_ptr<EncoderState> state, const MediaIndex& media, SourceReader& source)
      : state_(std::move(state)), film_number_(state_->opened_film_count++), media_(media), source_(source) {}

  RenditionBytes encode_segment(SegmentIndex index, const std::vector<RenditionId>& renditions,
                                EncodeMonitor& monitor) override {
    RangeHasher hasher(source_, media_.segments.at(index.value).range);
    if (!monitor.needs_fragments()) {
      spend_segment_cost(renditions, index, hasher, monitor, [](std::int64_t /*frame_count*/) {});
      return generate_outputs(index, renditions, hasher.get_digest());
    }
    // The x264 back end also reads the whole range first, for the audio.
    hasher.read_shares(1, 1);
    RenditionBytes outputs = generate_outputs(index, renditions, hasher.get_digest());
    for (const auto& [id, bytes] : outputs) {
      if (const Rendition& track = media_.info.get_rendition(id);
          track.kind == RenditionKind::audio && !track.is_optional()) {
        monitor.report_fragment(id, bytes);
      }
    }
    spend_segment_cost(renditions, index, hasher, monitor,
                       make_fragment_reporter(index, renditions.back(), outputs.at(renditions.back()), monitor));
    return outputs;
  }

 private:
  /// Gets the number of the segment's frames whose cost has been spent.
  using FrameHandler = std::function<void(std::int64_t frame_count)>;

  RenditionBytes generate_outputs(SegmentIndex index, std::span<const RenditionId> renditions,
                                  std::uint64_t digest) const {
    RenditionBytes outputs;
    for (const RenditionId& id : renditions) {
      const std::uint64_t seed = compute_checksum(fmt::format("{} {}", id, index), digest);
      outputs.emplace(id, generate_output(seed, get_output_size(media_.info.get_rendition(id), index)));
    }
    return outputs;
  }

  FrameHandler make_fragment_reporter(SegmentIndex index, const RenditionId& id, const Bytes& output,
                                      EncodeMonitor& monitor) const {
    const std::int64_t total_count = count_frames(index);
    const std::int64_t fragment_frame_count =
        std::lround(std::ceil(fragment_duration_s / media_.info.timeline.get_frame_time_s(1) - 1e-6));
    return [=, &monitor, reported_count = std::int64_t{0}](std::int64_t spent_count) mutable {
      const std::int64_t encoded_count = spent_count == total_count ? total_count : spent_count - pipeline_frame_count;
      while (reported_count < total_count &&
             std::min(reported_count + fragment_frame_count, total_count) <= encoded_count) {
        const std::size_t begin = output.size() * reported_count / total_count;
        reported_count = std::min(reported_count + fragment_frame_count, total_count);
        if (const std::size_t end = output.size() * reported_count / total_count; end > begin) {
          monitor.report_fragment(id, output.slice(begin, end - begin));
        }
      }
    };
  }

  std::int64_t count_frames(SegmentIndex index) const {
    return media_.info.timeline.get_first_frame(index + 1) - media_.info.timeline.get_first_frame(index);
  }

  std::size_t get_output_size(const Rendition& rendition, SegmentIndex index) const {
    if (rendition.id == source_rendition) {
      // The segment's own part of the source, without the pre-roll.
      const std::int64_t begin =
          index.value == 0 ? media_.segments.front().range.begin : media_.segments[index.value - 1].range.end;
      return std::max((media_.segments[index.value].range.end - begin) / state_->byte_divisor, minimum_simulated_size);
    }
    const std::int64_t bits_per_second = rendition.kind == RenditionKind::video
                                             ? get_rendition_cost(rendition.id).output_bits_per_second
                                             : rendition.bits_per_second;
    const double duration_s = media_.info.timeline.get_frame_time_s(count_frames(index));
    return get_simulated_size(bits_per_second, duration_s, state_->byte_divisor);
  }

  /// Spends the cost of each frame once its share of the source has been read.
  void spend_segment_cost(std::span<const RenditionId> renditions, SegmentIndex index, RangeHasher& hasher,
                          EncodeMonitor& monitor, const FrameHandler& on_frame) {
    const RenditionId& rendition = renditions.back();
    SegmentCost cost = compute_segment_cost(media_, renditions, index, state_->byte_divisor);
    if (std::exchange(state_->successor, std::nullopt) == std::tuple(film_number_, rendition, index)) {
      cost.start_s = cost.preroll_s = 0;
    }
    const double total_s = state_->cost_factor * (cost.start_s + cost.preroll_s + cost.frames_s);
    Duration spent{};
    const auto spend_cpu = [&](double cost_s, int thread_count) {
      for (const Duration end = spent + from_seconds(state_->cost_factor * cost_s); spent < end;) {
        monitor.report_progress(to_seconds(spent) / total_s);
        const Duration step = std::min(end - spent, cancellation_interval * thread_count);
        state_->spender->spend_cpu(step, thread_count, monitor);
        spent += step;
      }
    };

    const double frame_duration_s = media_.info.timeline.get_frame_time_s(1);
    const std::int64_t preroll_count = std::lround(media_.segments[index.value].preroll_s / frame_duration_s);
    const std::int64_t frame_count = count_frames(index);
    spend_cpu(cost.start_s, 1);
    for (std::int64_t frame = 0; frame < preroll_count + frame_count; ++frame) {
      hasher.read_shares(frame + 1, preroll_count + frame_count);
      const double frame_cost_s = frame < preroll_count ? cost.preroll_s / static_cast<double>(preroll_count)
                                                        : cost.frames_s / static_cast<double>(frame_count);
      spend_cpu(frame_cost_s * cost.serial_fraction, 1);
      spend_cpu(frame_cost_s * (1 - cost.serial_fraction), SegmentCost::thread_count);
      on_frame(frame + 1 - preroll_count);
    }
    state_->successor = {film_number_, rendition, index + 1};
  }

  std::shared_ptr<EncoderState> state_;
  std::int64_t film_number_;
  const MediaIndex& media_;
  SourceReader& source_;
};

class SimulatedBackend final : public Backend {
 public:
  explicit SimulatedBackend(const BackendOptions& options)
      : state_(std::make_shared<EncoderState>(options.simulated_byte_divisor, options.simulated_cost_factor,
                                              make_cpu_spender(options.simulated_cost))) {}

  ProfileId get_profile() const override {
    const std::string settings = fmt::format("{} {}", output_version, state_->byte_divisor);
    return ProfileId(fmt::format("simulated-{:016x}", compute_checksum(settings)));
  }

  RenditionBytes make_init_segments(const MediaIndex& index) override {
    RenditionBytes outputs;
    for (const Rendition& rendition : index.info.list_all_renditions()) {
      if (rendition.kind != RenditionKind::subtitles) {
        outputs.emplace(rendition.id,
                        generate_output(compute_checksum(rendition.id.value, index.source_size), init_segment_size));
      }
    }
    return outputs;
  }

  std::unique_ptr<FilmEncoder> open_film(const MediaIndex& index, SourceReader& source) override {
    return std::make_unique<SimulatedFilmEncoder>(state_, index, source);
  }

 private:
  std::shared_ptr<EncoderState> state_;
};

}  // namespace

std::unique_ptr<Backend> make_simulated_backend(const BackendOptions& options) {
  return std::make_unique<SimulatedBackend>(options);
}

}  // namespace playhead
