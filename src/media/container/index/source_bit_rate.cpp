#include "media/container/index/source_bit_rate.hpp"

#include <algorithm>
#include <numeric>

#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// RFC 8216, section 4.1, with the shortest target duration of a playlist.
constexpr double minimum_peak_duration_s = 3;
/// Of the file's size. Tags that differ more were copied from the file that this one was encoded from.
constexpr double tag_tolerance = 0.05;
constexpr double sample_duration_s = 2;
constexpr std::int64_t maximum_sample_size = 1 << 20;
/// Above this share of the file, an error in the audio's rate matters, so it is sampled at several positions.
constexpr double maximum_coarsely_rated_share = 0.3;
/// It is also sampled if audio with a variable rate could take this much more of the file than it does at the film's
/// start, which is often silent.
constexpr double maximum_unseen_share = 0.1;
constexpr double lossless_bit_rate_per_channel = 400e3;
constexpr double vorbis_bit_rate_per_channel = 100e3;
constexpr int sample_count = 6;
/// The header of a Matroska block.
constexpr int packet_overhead = 7;

double sum_entry_sizes(std::span<const AVIndexEntry> entries) {
  return std::transform_reduce(entries.begin(), entries.end(), 0.0, std::plus(),
                               [](const AVIndexEntry& entry) { return entry.size; });
}

/// Returns the size that mkvmerge's statistics state for `stream`. The key may end in a language.
std::optional<double> find_tagged_size(const AVStream& stream) {
  const AVDictionaryEntry* entry = av_dict_get(stream.metadata, "NUMBER_OF_BYTES", nullptr, AV_DICT_IGNORE_SUFFIX);
  const double size = entry ? std::strtod(entry->value, nullptr) : -1;
  return size >= 0 ? std::optional(size) : std::nullopt;
}

bool has_valid_size_tags(const Demuxer& demuxer) {
  double sum = 0;
  for (const AVStream* stream : demuxer.get_streams()) {
    sum += find_tagged_size(*stream).value_or(0);
  }
  const auto packets_size = static_cast<double>(demuxer.get_source().get_size() - demuxer.get_start().offset);
  return sum <= packets_size && sum >= (1 - tag_tolerance) * packets_size;
}

struct AudioSample {
  double size = 0;
  double duration_s = 0;
};

/// Returns the audio that follows `start`, by stream index. It ends at a block that is not cached, if the cache is
/// limited to those.
std::vector<AudioSample> sample_audio(Demuxer& demuxer, const SeekPoint& start) {
  struct Progress {
    std::optional<double> time_s;
    double size = 0;
  };
  std::vector<AudioSample> samples(demuxer.get_streams().size());
  std::vector<Progress> streams(samples.size());
  try {
    demuxer.seek_to_offset(start.offset);
    for (Packet packet; (packet = demuxer.read_packet()) && packet->pos < start.offset + maximum_sample_size;) {
      const std::optional<double> time_s = get_packet_time_s(*packet);
      if (demuxer.get_stream(packet->stream_index).codecpar->codec_type != AVMEDIA_TYPE_AUDIO) {
        if (time_s > start.time_s + sample_duration_s) {
          break;
        }
        continue;
      }
      Progress& stream = streams[packet->stream_index];
      if (time_s > stream.time_s) {
        samples[packet->stream_index].size += stream.time_s ? stream.size : 0;
        samples[packet->stream_index].duration_s += *time_s - stream.time_s.value_or(*time_s);
        stream = {time_s};
      }
      stream.size += packet->size + packet_overhead;
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
  }
  return samples;
}

/// Each sample has the same weight. Its duration would favour silence, where `maximum_sample_size` lasts longest.
std::vector<double> sample_audio_bit_rates(Demuxer& demuxer, const std::vector<SeekPoint>& starts) {
  for (const SeekPoint& start : starts) {
    demuxer.get_source().prefetch_range(start.offset, maximum_sample_size / 4);
  }
  std::vector<double> rates(demuxer.get_streams().size());
  std::vector<int> sample_counts(rates.size());
  for (const SeekPoint& start : starts) {
    const std::vector<AudioSample> samples = sample_audio(demuxer, start);
    for (std::size_t index = 0; index < rates.size(); ++index) {
      if (const auto& [size, duration_s] = samples[index]; duration_s > 0) {
        rates[index] += (8 * size / duration_s - rates[index]) / ++sample_counts[index];
      }
    }
  }
  return rates;
}

/// Indexing has read the film's start already, so this needs no further piece.
std::vector<double> sample_cached_audio_bit_rates(Demuxer& demuxer) {
  demuxer.get_source().set_cached_only(true);
  const ScopeExit reset_cache_mode([&demuxer] { demuxer.get_source().set_cached_only(false); });
  return sample_audio_bit_rates(demuxer, {demuxer.get_start()});
}

/// Returns a typical rate of loud sound if that of `codec` follows its loudness closely, and otherwise 0.
double estimate_loud_bit_rate(const AVCodecParameters& codec) {
  if (codec.codec_id == AV_CODEC_ID_VORBIS) {
    return vorbis_bit_rate_per_channel * codec.ch_layout.nb_channels;
  }
  const AVCodecDescriptor* descriptor = avcodec_descriptor_get(codec.codec_id);
  if (descriptor == nullptr || (descriptor->props & AV_CODEC_PROP_LOSSLESS) == 0) {
    return 0;
  }
  // ALAC stores the bits below the first 16 as they are, even in silence.
  const int raw_bit_count = codec.codec_id == AV_CODEC_ID_ALAC ? std::max(codec.bits_per_coded_sample - 16, 0) : 0;
  return (lossless_bit_rate_per_channel + 1.0 * raw_bit_count * codec.sample_rate) * codec.ch_layout.nb_channels;
}

/// Returns by how much the audio streams may exceed their `rates`.
double estimate_unseen_bit_rate(const Demuxer& demuxer, const std::vector<double>& rates) {
  double sum = 0;
  for (const AVStream* stream : demuxer.get_streams()) {
    sum += std::max(estimate_loud_bit_rate(*stream->codecpar) - rates[stream->index], 0.0);
  }
  return sum;
}

/// Returns the offset of each seek point's keyframe in a stream of the video's packets alone, and then its size.
std::vector<double> list_video_offsets(Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline) {
  const AVStream& video = demuxer.get_video_stream();
  std::vector<std::int64_t> file_offsets;
  std::vector<double> times_s;
  for (const SegmentIndex point : timeline.get_seek_points()) {
    const double time_s = layout.get_latest_time_s(timeline.get_first_frame(point) * layout.frame_step);
    file_offsets.push_back(find_seek_point(demuxer.get_keyframes(), time_s).offset);
    times_s.push_back(timeline.get_segment_start_s(point));
  }
  file_offsets.push_back(demuxer.get_source().get_size());
  times_s.push_back(timeline.get_duration_s());

  std::vector<double> offsets{0};
  if (demuxer.has_packet_index()) {
    std::span entries = list_index_entries(video);
    for (const std::int64_t file_offset : std::span(file_offsets).subspan(1)) {
      const std::span interval(entries.begin(), std::ranges::find(entries, file_offset, &AVIndexEntry::pos));
      offsets.push_back(offsets.back() + sum_entry_sizes(interval));
      entries = entries.subspan(interval.size());
    }
    return offsets;
  }
  const auto packets_size = static_cast<double>(file_offsets.back() - file_offsets.front());
  const std::vector<double> rates = estimate_stream_bit_rates(demuxer, layout);
  const double other_size = rates[video.index] > 0 ? packets_size - rates[video.index] * times_s.back() / 8
                                                   : std::reduce(rates.begin(), rates.end()) * times_s.back() / 8;
  const double other_byte_rate = other_size < packets_size ? other_size / times_s.back() : 0;
  for (std::size_t index = 1; index < file_offsets.size(); ++index) {
    offsets.push_back(static_cast<double>(file_offsets[index] - file_offsets.front()) -
                      other_byte_rate * times_s[index]);
  }
  return offsets;
}

}  // namespace

BitRates estimate_video_bit_rates(Demuxer& demuxer, const SourceLayout& layout, const Timeline& timeline) {
  const std::vector<double> offsets = list_video_offsets(demuxer, layout, timeline);
  const std::span<const SegmentIndex> points = timeline.get_seek_points();
  const auto get_time_s = [&](std::size_t index) {
    return index < points.size() ? timeline.get_segment_start_s(points[index]) : timeline.get_duration_s();
  };
  const double mean = 8 * offsets.back() / timeline.get_duration_s();
  BitRates rates{mean, mean};
  for (std::size_t begin = 0; begin < points.size(); ++begin) {
    for (std::size_t end = begin + 1; end < offsets.size(); ++end) {
      const double duration_s = get_time_s(end) - get_time_s(begin);
      if (duration_s >= minimum_peak_duration_s) {
        rates.peak = std::max(rates.peak, 8 * (offsets[end] - offsets[begin]) / duration_s);
      }
      // A longer run consists of two that have been rated.
      if (duration_s >= 3 * minimum_peak_duration_s) {
        break;
      }
    }
  }
  return rates;
}

std::vector<double> estimate_stream_bit_rates(Demuxer& demuxer, const SourceLayout& layout) {
  const double duration_s = layout.end_s - layout.start_s;
  std::vector<double> rates;
  if (demuxer.has_packet_index() || has_valid_size_tags(demuxer)) {
    for (const AVStream* stream : demuxer.get_streams()) {
      const double size = demuxer.has_packet_index() ? sum_entry_sizes(list_index_entries(*stream))
                                                     : find_tagged_size(*stream).value_or(0);
      rates.push_back(8 * size / duration_s);
    }
    return rates;
  }
  rates = sample_cached_audio_bit_rates(demuxer);
  const std::vector<SeekPoint>& keyframes = demuxer.get_keyframes();
  const double file_rate = 8 * static_cast<double>(demuxer.get_source().get_size()) / duration_s;
  if (keyframes.empty() || (std::reduce(rates.begin(), rates.end()) <= maximum_coarsely_rated_share * file_rate &&
                            estimate_unseen_bit_rate(demuxer, rates) <= maximum_unseen_share * file_rate)) {
    return rates;
  }
  std::vector<SeekPoint> starts(sample_count);
  for (std::size_t index = 0; index < starts.size(); ++index) {
    starts[index] = keyframes[(2 * index + 1) * keyframes.size() / (2 * starts.size())];
  }
  return sample_audio_bit_rates(demuxer, starts);
}

}  // namespace playhead
