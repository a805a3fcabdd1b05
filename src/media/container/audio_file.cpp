#include "media/container/audio_file.hpp"

#include <set>

#include "media/container/container_kind.hpp"
#include "media/container/tracks.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// An elementary stream with a variable bit rate is read whole before the film is ready. This holds an hour of AAC.
constexpr std::int64_t maximum_scanned_size = 64 << 20;
constexpr double seek_point_interval_s = 2;
constexpr int sampled_frame_count = 32;
/// At a constant bit rate, frames differ by this much padding.
constexpr int maximum_padding_size = 2;
/// A demuxer's seek can end after its target, by the duration of an Ogg page or a Matroska lace.
constexpr double seek_margin_s = 1;
/// If frames were padded by more than this mean number of bytes, the sampled frames would include a padded one.
constexpr double minimum_detectable_padding_size = 0.1;
/// A file's stated duration can exceed that of its packets by this much.
constexpr double duration_tolerance_s = 10;

void open_file(FormatInput& input) {
  const AVInputFormat* format = input.probe_format();
  identify_container(format);
  check_libav_call(input.open_format(*format, 0), "read the audio file's header", ErrorCode::source_damaged);
  input.probe_streams();
}

/// These have no timestamps, and libavformat seeks in them by reading from the start or by a guess.
bool is_elementary_stream(const AVFormatContext& format) {
  static const std::set<std::string_view> names{"aac", "ac3", "dts", "dtshd", "eac3", "loas", "mp3", "truehd"};
  return names.contains(format.iformat->name);
}

Packet read_stream_packet(FormatInput& input, int stream_index) {
  Packet packet = input.read_packet();
  while (packet && (packet->stream_index != stream_index || packet->size == 0)) {
    packet = input.read_packet();
  }
  return packet;
}

/// Rounds to whole samples, because the time base may not hold the duration of a frame.
double get_duration_s(const AVPacket& packet, const AVStream& stream) {
  const double rate = std::max(stream.codecpar->sample_rate, 1);
  return std::round(to_source_time_s(packet.duration, stream) * rate) / rate;
}

/// Returns the mean size of a frame if the frames at the start and in the middle of the file have one size, or else 0.
double measure_constant_frame_size(BlockCache& file, const AVStream& stream, const AVPacket& first) {
  FormatInput input(file);
  open_file(input);
  bool is_padded = false;
  for (const std::int64_t offset : {first.pos, file.get_size() / 2}) {
    input.seek_frame(-1, offset, AVSEEK_FLAG_BYTE);
    for (int count = 0; count < sampled_frame_count; ++count) {
      // A parser needs a few frames to find their boundaries.
      const Packet packet = read_stream_packet(input, stream.index);
      const int difference = packet && count >= sampled_frame_count / 4 ? std::abs(packet->size - first.size) : 0;
      if (!packet || difference > maximum_padding_size) {
        return 0;
      }
      is_padded |= difference > 0;
    }
  }
  const double nominal_size = static_cast<double>(stream.codecpar->bit_rate) * get_duration_s(first, stream) / 8;
  if (!is_padded && nominal_size - first.size > minimum_detectable_padding_size) {
    return first.size;
  }
  if (std::abs(nominal_size - first.size) <= maximum_padding_size && stream.codecpar->sample_rate % 11025 == 0) {
    return nominal_size;
  }
  return is_padded ? 0 : first.size;
}

/// Fills in the seek points of `layout`, from the packet `first` on. Returns the duration, or 0 if that takes too long.
double index_elementary_stream(FormatInput& input, const AVStream& stream, Packet first, AudioFileLayout& layout) {
  BlockCache& file = input.get_source();
  layout.seek_points = {{0, first->pos}};
  layout.frame_duration_s = get_duration_s(*first, stream);
  layout.frame_size =
      stream.codecpar->codec_id == AV_CODEC_ID_AAC ? 0 : measure_constant_frame_size(file, stream, *first);
  if (layout.frame_size > 0) {
    return static_cast<double>(file.get_size()) / layout.frame_size * layout.frame_duration_s;
  }
  if (file.get_size() > maximum_scanned_size) {
    return 0;
  }
  file.prefetch_range(0, file.get_size());
  double time_s = 0;
  for (Packet packet = std::move(first); packet; packet = read_stream_packet(input, stream.index)) {
    if ((packet->flags & AV_PKT_FLAG_KEY) != 0 && time_s >= layout.seek_points.back().time_s + seek_point_interval_s) {
      layout.seek_points.push_back({time_s, packet->pos});
    }
    time_s += get_duration_s(*packet, stream);
  }
  return time_s;
}

std::optional<SourceTrack> index_stream(BlockCache& file, const Sidecar& sidecar, int stream_index,
                                        const SourceLayout& film) {
  FormatInput input(file);
  open_file(input);
  const AVFormatContext& format = *input.get_format();
  const AVStream& stream = *list_streams(format)[stream_index];
  Packet first = read_stream_packet(input, stream_index);
  if (!first) {
    return std::nullopt;
  }
  SourceTrack track{.stream_index = stream_index, .file_index = sidecar.file_index};
  AudioFileLayout& layout = track.audio_file.emplace(AudioFileLayout{sidecar.source_range});
  double duration_s = format.duration > 0 ? static_cast<double>(format.duration) / AV_TIME_BASE : INFINITY;
  if (is_elementary_stream(format)) {
    // An MP3 file states its encoder's delay.
    layout.start_s = to_source_time_s(std::max(stream.start_time, 0L), stream);
    duration_s = index_elementary_stream(input, stream, std::move(first), layout);
  } else if (identify_container(format.iformat) == Container::matroska) {
    track.frame_grid_origin_s = get_packet_time_s(*first).value_or(0) + std::round(film.start_s * 1000) / 1000;
  }
  return duration_s >= (film.end_s - film.start_s) / 2 ? std::optional(track) : std::nullopt;
}

Rendition describe_track(const AVStream& stream, const Rendition& by_file_name) {
  Rendition track = describe_stream(stream);
  track.language = track.language.empty() ? by_file_name.language : track.language;
  track.name = track.name.empty() ? by_file_name.name : track.name;
  return track;
}

}  // namespace

std::vector<std::pair<Rendition, SourceTrack>> list_audio_file_tracks(SourceReader& source, const Sidecar& sidecar,
                                                                      const SourceLayout& layout) {
  SourceSlice slice(source, sidecar.source_range);
  BlockCache file(slice);
  std::vector<std::pair<Rendition, SourceTrack>> tracks;
  try {
    FormatInput input(file);
    open_file(input);
    for (const AVStream* stream : list_streams(*input.get_format())) {
      if (stream->codecpar->codec_type != AVMEDIA_TYPE_AUDIO || !avcodec_find_decoder(stream->codecpar->codec_id) ||
          tracks.size() == maximum_tracks_per_kind) {
        continue;
      }
      if (const std::optional<SourceTrack> track = index_stream(file, sidecar, stream->index, layout)) {
        tracks.emplace_back(describe_track(*stream, sidecar.track), *track);
      }
    }
  } catch (const Error& error) {
    if (error.get_origin() != FailureOrigin::source) {
      throw;
    }
  }
  return tracks;
}

AudioFileReader::AudioFileReader(BlockCache& file, const SourceTrack& track, const SourceLayout& layout)
    : input_(file),
      stream_index_(track.stream_index),
      file_(track.audio_file.value()),
      shift_s_(layout.start_s - file_.start_s) {
  open_file(input_);
}

const AVStream& AudioFileReader::get_stream() const { return *list_streams(*input_.get_format())[stream_index_]; }

std::vector<Packet> AudioFileReader::read_packets(TimeWindow window) {
  const double begin_s = window.begin_s - shift_s_;
  Packet packet = file_.seek_points.empty() ? seek_in_container(begin_s) : seek_in_elementary_stream(begin_s);
  std::vector<Packet> packets;
  while (packet) {
    if (packet->pts != AV_NOPTS_VALUE) {
      packet->pts = av_sat_add64(packet->pts, std::llround(shift_s_ / av_q2d(packet->time_base)));
    }
    packet->dts = packet->pts;
    const auto time_s = get_packet_time_s(*packet);
    if (time_s && *time_s <= window.begin_s) {
      packets.clear();
    }
    packets.push_back(std::exchange(packet, time_s >= window.end_s ? nullptr : read_packet()));
  }
  return packets;
}

Packet AudioFileReader::seek_in_container(double time_s) {
  const AVStream& stream = get_stream();
  const double target_s = time_s - seek_margin_s;
  if (target_s <= to_source_time_s(std::max(stream.start_time, 0L), stream)) {
    return read_packet();
  }
  const int result = input_.seek_to_time(stream, target_s);
  const double duration_s = stream.duration > 0 ? to_source_time_s(stream.duration, stream)
                                                : static_cast<double>(input_.get_format()->duration) / AV_TIME_BASE;
  if (time_s < duration_s - duration_tolerance_s) {
    check_libav_call(result, "seek in the audio file", ErrorCode::source_damaged);
  }
  // A seek can fail because the file has ended by `time_s`.
  return result < 0 ? nullptr : read_packet();
}

Packet AudioFileReader::seek_in_elementary_stream(double time_s) {
  constexpr double synchronization_frame_count = 4;
  const SeekPoint& point = find_seek_point(file_.seek_points, time_s);
  const double frame_index = file_.frame_size > 0 ? std::floor(time_s / file_.frame_duration_s) : 0;
  if (frame_index <= synchronization_frame_count) {
    input_.seek_frame(-1, point.offset, AVSEEK_FLAG_BYTE);
    counted_time_s_ = point.time_s;
    return read_packet();
  }
  const auto get_offset = [&](double index) { return point.offset + std::llround(index * file_.frame_size); };
  input_.seek_frame(-1, get_offset(frame_index - synchronization_frame_count), AVSEEK_FLAG_BYTE);
  for (Packet packet = read_packet(); packet; packet = read_packet()) {
    if (packet->pos >= get_offset(frame_index - 1.5)) {
      const double index = std::round(static_cast<double>(packet->pos - point.offset) / file_.frame_size);
      counted_time_s_ = (index + 1) * file_.frame_duration_s;
      return read_packet();
    }
  }
  return nullptr;
}

Packet AudioFileReader::read_packet() {
  Packet packet = read_stream_packet(input_, stream_index_);
  if (packet && counted_time_s_) {
    packet->pts = std::llround(*counted_time_s_ / av_q2d(packet->time_base));
    *counted_time_s_ += get_duration_s(*packet, get_stream());
  }
  return packet;
}

}  // namespace playhead
