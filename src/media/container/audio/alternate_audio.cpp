#include "media/container/audio/alternate_audio.hpp"

#include <cmath>

#include "core/base64.hpp"
#include "media/container/audio/audio_codec.hpp"
#include "media/container/audio/audio_file.hpp"
#include "media/container/audio/audio_packets.hpp"
#include "media/container/audio/dolby_audio.hpp"
#include "media/container/audio/frame_grid.hpp"
#include "media/container/bit_reader.hpp"
#include "media/container/index/source_bit_rate.hpp"

namespace playhead {
namespace {

/// The highest rate of AC-3, which every receiver decodes.
constexpr std::int64_t surround_bits_per_second = 640'000;
constexpr int surround_channel_count = 6;
/// For AAC whose rate is unknown.
constexpr std::int64_t typical_channel_bits_per_second = 80'000;
/// ISO/IEC 14496-3, 4.5.3.1, at 48 kHz.
constexpr std::int64_t maximum_channel_bits_per_second = 288'000;
/// The timestamps of a dub that was stretched from 25 to 24 frames per second leave the frame grid within this time.
constexpr double first_packets_duration_s = 0.05;
constexpr std::int64_t filling_channel_bits_per_second = 96'000;

struct Alternate {
  Rendition rendition;
  AlternateAudioFormat format;
};

/// Accepts what every player decodes: AAC-LC in mono, stereo or 5.1. A lower sample rate may hide band replication.
std::optional<Alternate> describe_aac_copy(const AVCodecParameters& codec, Rendition track, double bits_per_second) {
  // ISO/IEC 14496-3, 1.6.2.1.
  constexpr int low_complexity = 2;
  static const std::map<int, int> sample_rates{{3, 48000}, {4, 44100}};
  BitReader bits(get_extradata(codec));
  const int object_type = bits.read_bits(5);
  const auto sample_rate = sample_rates.find(bits.read_bits(4));
  track.channel_count = bits.read_bits(4);
  const bool has_short_frames = bits.read_flag();
  if (object_type != low_complexity || sample_rate == sample_rates.end() || has_short_frames ||
      (track.channel_count != 1 && track.channel_count != 2 && track.channel_count != surround_channel_count)) {
    return std::nullopt;
  }
  track.bits_per_second =
      bits_per_second > 0
          ? std::min<std::int64_t>(std::llround(bits_per_second), track.channel_count * maximum_channel_bits_per_second)
          : track.channel_count * typical_channel_bits_per_second;
  return Alternate{track, {sample_rate->second, aac_frame_size, 0, encode_base64(get_extradata(codec))}};
}

std::optional<Alternate> describe_dolby_copy(const std::vector<Packet>& packets, Rendition track) {
  const auto dolby = packets.empty() ? std::nullopt : parse_dolby_audio(get_packet_data(*packets.back()));
  if (!dolby) {
    return std::nullopt;
  }
  track.codecs = dolby->is_enhanced ? "ec-3" : "ac-3";
  track.bits_per_second = track.peak_bits_per_second = dolby->bits_per_second;
  track.channel_count = dolby->channel_count;
  track.audio_object_count = std::min(dolby->object_count, 16);
  return Alternate{track, {dolby->sample_rate, dolby_frame_size, 0, encode_base64(dolby->configuration_box)}};
}

Alternate describe_surround_transcode(Rendition track) {
  track.id = RenditionId(track.stereo_rendition.value + "-surround");
  track.codecs = "ac-3";
  track.bits_per_second = track.peak_bits_per_second = surround_bits_per_second;
  track.channel_count = surround_channel_count;
  return {track, {audio_sample_rate, dolby_frame_size}};
}

/// What the choice between a copy and a transcode depends on.
struct TrackProbe {
  const AVStream& stream;
  /// The first reads only at the track's start.
  std::function<std::vector<Packet>(TimeWindow)> read_first_packets;
  std::function<std::vector<Packet>(TimeWindow)> read_packets;
  std::function<double()> estimate_bit_rate;
  /// Source times of the first packet and of a late one.
  double first_time_s = 0;
  double last_time_s = 0;
};

/// The packets of a track that show its format.
struct FormatSample {
  std::vector<Packet> first_packets;
  /// Those at which the scan has found more channels, if it has.
  std::vector<Packet> widest_packets;
};

FormatSample read_format_sample(const TrackProbe& probe, const Rendition& track, const SourceLayout& layout) {
  const double begin_s = std::max(probe.first_time_s, layout.start_s);
  FormatSample sample{probe.read_first_packets({begin_s, begin_s + first_packets_duration_s})};
  const std::map<std::string, double>& format_times_s = layout.corrections.audio_format_times_s;
  if (const auto found = format_times_s.find(track.id.value); found != format_times_s.end()) {
    const double time_s = layout.start_s + found->second;
    sample.widest_packets = probe.read_packets({time_s, time_s + first_packets_duration_s});
  }
  return sample;
}

/// Returns the most channels that a frame of the consecutive `packets` has, or 0 if none decodes.
int decode_channel_count(const AVStream& stream, const std::vector<Packet>& packets) {
  if (packets.empty()) {
    return 0;
  }
  const std::optional<AudioCodec> changed_codec = get_changed_codec(*packets.front());
  const CodecContext decoder = changed_codec ? changed_codec->allocate_context() : open_probing_decoder(stream);
  if (!decoder || avcodec_open2(decoder.get(), decoder->codec, nullptr) < 0) {
    return 0;
  }
  int channel_count = 0;
  const Frame frame(av_frame_alloc());
  for (const Packet& packet : packets) {
    // The samples that an edit list hides show the channels too.
    avcodec_send_packet(decoder.get(), make_packet(get_packet_data(*packet)).get());
    while (avcodec_receive_frame(decoder.get(), frame.get()) >= 0) {
      channel_count = std::max(channel_count, frame->ch_layout.nb_channels);
    }
  }
  return channel_count;
}

std::optional<Alternate> describe_copy(const TrackProbe& probe, const FormatSample& sample, const Rendition& track,
                                       const SourceLayout& layout) {
  const AVCodecID codec = probe.stream.codecpar->codec_id;
  const bool has_aac = codec == AV_CODEC_ID_AAC && probe.stream.codecpar->extradata_size > 0;
  if (!has_aac && codec != AV_CODEC_ID_AC3 && codec != AV_CODEC_ID_EAC3) {
    return std::nullopt;
  }
  const std::vector<Packet>& packets = sample.first_packets;
  std::optional<Alternate> copy = has_aac ? describe_aac_copy(*probe.stream.codecpar, track, probe.estimate_bit_rate())
                                          : describe_dolby_copy(packets, track);
  if (!copy) {
    return std::nullopt;
  }
  copy = describe_dolby_copy(sample.widest_packets, track).value_or(*copy);
  AlternateAudioFormat& format = copy->format;
  format.first_sample =
      std::llround(std::remainder((probe.first_time_s - layout.start_s) * format.sample_rate, format.frame_size));
  copy->rendition.id = RenditionId(track.stereo_rendition.value + "-source");
  copy->rendition.is_copied_audio = true;
  // Players count samples, so they would lose the picture after a gap, or if the timestamps are stretched.
  const auto is_on_grid = [&](double time_s) { return find_audio_frame_number(format, layout, time_s).has_value(); };
  const bool is_regular = is_on_grid(probe.last_time_s) && std::ranges::all_of(packets, [&](const Packet& packet) {
                            return is_on_grid(get_packet_time_s(*packet).value_or(probe.first_time_s));
                          });
  return is_regular ? copy : std::nullopt;
}

std::optional<Alternate> describe_alternate(const TrackProbe& probe, Rendition track, const SourceLayout& layout) {
  track.stereo_rendition = track.id;
  const bool has_known_times = probe.last_time_s - probe.first_time_s <= 2 * (layout.end_s - layout.start_s);
  const FormatSample sample = has_known_times ? read_format_sample(probe, track, layout) : FormatSample();
  if (has_known_times && !layout.corrections.off_grid_audio_tracks.contains(track.id.value)) {
    if (std::optional<Alternate> copy = describe_copy(probe, sample, track, layout)) {
      return copy;
    }
  }
  // A sample entry of MP4 can state two channels for any number, and libavformat's probe can end before the track.
  const int decoded_count = std::max(decode_channel_count(probe.stream, sample.first_packets),
                                     decode_channel_count(probe.stream, sample.widest_packets));
  const int channel_count = decoded_count > 0 ? decoded_count : probe.stream.codecpar->ch_layout.nb_channels;
  return channel_count > 2 ? std::optional(describe_surround_transcode(track)) : std::nullopt;
}

/// Like read_audio_packets(), but where measuring the track's extent has read already, and so without a search.
std::vector<Packet> read_first_packets(Demuxer& demuxer, const SourceLayout& layout, const SourceTrack& track,
                                       TimeWindow window) {
  if (!demuxer.can_seek_to_offset()) {
    return read_audio_packets(demuxer, layout, track, window.begin_s, window);
  }
  constexpr double maximum_lag_s = 20;
  demuxer.seek_to_offset(track.extent.first.offset);
  if (demuxer.has_framed_packets()) {
    return read_next_audio_packets(demuxer, track.stream_index, window, maximum_lag_s);
  }
  // Only a Matroska muxer stretches a track, and an MPEG muxer can store the second packet far later.
  // TrueHD decodes only from a major sync frame, which is repeated within 128 frames.
  const bool is_truehd = demuxer.get_initial_stream(track.stream_index).codecpar->codec_id == AV_CODEC_ID_TRUEHD;
  const std::size_t packet_count = is_truehd ? 128 : 1;
  std::vector<Packet> packets;
  while (Packet packet = packets.size() < packet_count ? demuxer.read_packet() : nullptr) {
    if (get_packet_time_s(*packet) > window.end_s + maximum_lag_s) {
      break;
    }
    if (packet->stream_index == track.stream_index && packet->size > 0) {
      packets.push_back(std::move(packet));
    }
  }
  return packets;
}

std::optional<Alternate> describe_embedded_alternate(Demuxer& demuxer, const Rendition& stereo,
                                                     const SourceLayout& layout) {
  const SourceTrack& track = layout.tracks.at(stereo.id);
  const TrackProbe probe{
      demuxer.get_initial_stream(track.stream_index),
      [&](TimeWindow window) { return read_first_packets(demuxer, layout, track, window); },
      [&](TimeWindow window) { return read_audio_packets(demuxer, layout, track, window.begin_s, window); },
      [&] {
        return demuxer.has_framed_packets() ? estimate_stream_bit_rates(demuxer, layout).at(track.stream_index) : 0;
      },
      track.extent.first.time_s,
      track.extent.last.time_s};
  return track.extent.is_empty() ? std::nullopt : describe_alternate(probe, stereo, layout);
}

std::optional<Alternate> describe_file_alternate(SourceReader& source, const Rendition& stereo,
                                                 const SourceLayout& layout) {
  const SourceTrack& track = layout.tracks.at(stereo.id);
  const AudioFileLayout& file = track.audio_file.value();
  SourceSlice slice(source, file.range);
  BlockCache cache(slice);
  AudioFileReader reader(cache, track, layout);
  const AVCodecParameters& codec = *reader.get_stream().codecpar;
  const double first_time_s = file.first_time_s - file.start_s + layout.start_s;
  return describe_alternate(
      {reader.get_stream(), [&reader](TimeWindow window) { return reader.read_packets(window); },
       [&](TimeWindow window) { return AudioFileReader(cache, track, layout).read_packets(window); },
       [&codec] { return static_cast<double>(codec.bit_rate); }, first_time_s, first_time_s},
      stereo, layout);
}

double get_frame_position(const AlternateAudioFormat& format, const SourceLayout& layout, double time_s) {
  return ((time_s - layout.start_s) * format.sample_rate - static_cast<double>(format.first_sample)) /
         format.frame_size;
}

}  // namespace

void add_alternate_audio(Demuxer& demuxer, SourceReader& source, FilmInfo& info, SourceLayout& layout) {
  for (const Rendition& stereo : info.renditions) {
    if (stereo.kind != RenditionKind::audio) {
      continue;
    }
    SourceTrack& track = layout.tracks.at(stereo.id);
    try {
      if (const std::optional<Alternate> alternate = track.audio_file
                                                         ? describe_file_alternate(source, stereo, layout)
                                                         : describe_embedded_alternate(demuxer, stereo, layout)) {
        info.alternate_audio.push_back(alternate->rendition);
        track.alternate = alternate->format;
      }
    } catch (const Error& error) {
      // The stereo rendition reports damage at the start of the track.
      if (error.get_origin() != FailureOrigin::source) {
        throw;
      }
    }
  }
}

std::int64_t round_to_audio_frame(const AlternateAudioFormat& format, const SourceLayout& layout, double time_s) {
  return std::llround(get_frame_position(format, layout, time_s));
}

std::optional<std::int64_t> find_audio_frame_number(const AlternateAudioFormat& format, const SourceLayout& layout,
                                                    double time_s) {
  const double frame_duration_s = 1.0 * format.frame_size / format.sample_rate;
  const double error_s = std::remainder(get_frame_position(format, layout, time_s), 1.0) * frame_duration_s;
  const double lace_error_s =
      (maximum_lace_size - 1) * std::fmod(1000.0 * format.frame_size / format.sample_rate, 1.0) / 1000;
  const bool is_on_grid = error_s > -timestamp_precision_s - lace_error_s && error_s < timestamp_precision_s;
  return is_on_grid ? std::optional(round_to_audio_frame(format, layout, time_s)) : std::nullopt;
}

std::int64_t get_filling_bit_rate(const Rendition& copy) {
  return filling_channel_bits_per_second * (copy.channel_count <= 2 ? copy.channel_count : surround_channel_count);
}

bool can_copy_audio_packet(const AlternateAudioFormat& format, const AVStream& stream, const AVPacket& packet) {
  const std::string_view data = get_packet_data(packet);
  if (get_changed_codec(packet)) {
    return false;
  }
  if (!is_aac(format)) {
    // A decoder mutes a frame whose checksum is wrong, and follows a change of the channels.
    const std::optional<DolbyAudioFormat> dolby = parse_dolby_audio(data);
    return dolby && dolby->sample_rate == format.sample_rate &&
           (!dolby->is_enhanced || decode_base64(format.configuration).substr(4, 4) == "dec3");
  }
  // Some frames that end in a hole of an incomplete download decode to noise.
  constexpr std::size_t hole_size = 8;
  const std::string_view configuration = get_side_data(packet, AV_PKT_DATA_NEW_EXTRADATA);
  const bool has_sync_word = data.size() > 1 && data[0] == '\xFF' && (data[1] & 0xF0) == 0xF0;
  return !has_sync_word && !data.ends_with(std::string(std::min(hole_size, data.size()), '\0')) &&
         (configuration.empty() || configuration == get_extradata(*stream.codecpar));
}

}  // namespace playhead
