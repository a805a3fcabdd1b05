#include "media/container/audio/audio_file.hpp"

#include <set>

#include <boost/endian/conversion.hpp>

#include "core/log.hpp"
#include "media/container/audio/audio_packets.hpp"
#include "media/container/demux/cluster_tail.hpp"
#include "media/container/demux/container_kind.hpp"
#include "media/container/index/header_history.hpp"
#include "media/container/index/tracks.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

constexpr double seek_point_interval_s = 2;
constexpr int sampled_audio_frame_count = 32;
/// At a constant bit rate, frames differ by this much padding.
constexpr int maximum_padding_size = 2;
/// A demuxer's seek can end after its target, by the duration of an Ogg page or a Matroska lace.
constexpr double seek_margin_s = 1;
/// If frames were padded by more than this mean number of bytes, the sampled frames would include a padded one.
constexpr double minimum_detectable_padding_size = 0.1;
/// A file's stated duration can exceed that of its packets by this much.
constexpr double duration_tolerance_s = 0.5;
/// An incomplete download has zeros in the place of its missing blocks, which have at least this size.
constexpr std::int64_t minimum_hole_size = 16 << 10;
/// The headers between two packets of an intact container are smaller.
constexpr std::int64_t maximum_header_size = 1 << 10;
/// A constant bit rate is verified at the first number of offsets, or at the second if it implies a duration that
/// differs from the film's by this fraction. Each probe can cost a piece of the torrent.
constexpr std::int64_t minimum_rate_probe_count = 4;
constexpr std::int64_t maximum_rate_probe_count = 16;
constexpr double maximum_duration_error = 0.03;
/// A file up to this size is probed throughout, at up to this many offsets.
constexpr std::int64_t maximum_verified_size = 8 << 20;
constexpr std::int64_t dense_rate_probe_count = 512;

void open_file(FormatInput& input) {
  const AVInputFormat* format = input.probe_format();
  identify_container(format);
  // The ADTS demuxer returns whole frames. The parser's positions would not count the bytes that it skips between them.
  const int flags = std::string_view(format->name) == "aac" ? AVFMT_FLAG_NOPARSE : 0;
  check_libav_call(input.open_format(*format, flags), "read the audio file's header", ErrorCode::source_damaged);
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

/// Returns whether `range`, which lies between the starts of two frames, is mostly a run of zeros.
bool is_hole(BlockCache& file, ByteRange range) {
  const std::int64_t quarter_size = range.size() / 4;
  return range.size() > minimum_hole_size && std::ranges::all_of(std::array{1, 2, 3}, [&](int quarter) {
           const std::string_view bytes = file.read_block_suffix(range.begin + quarter * quarter_size);
           return bytes.substr(0, maximum_header_size).find_first_not_of('\0') == std::string_view::npos;
         });
}

/// Returns the bytes of some consecutive frames shortly after `offset`; fewer at the end of the file.
std::vector<ByteRange> sample_frames(FormatInput& input, const AVStream& stream, std::int64_t offset) {
  input.get_source().trim();
  input.seek_frame(-1, offset, AVSEEK_FLAG_BYTE);
  std::vector<ByteRange> frames;
  for (int count = 0; count < sampled_audio_frame_count; ++count) {
    // A parser needs a few frames to find their boundaries.
    if (const Packet packet = read_stream_packet(input, stream.index);
        packet && count >= sampled_audio_frame_count / 4) {
      frames.push_back({packet->pos, packet->pos + packet->size});
    }
  }
  return frames;
}

/// Whether `frame` has the size and an offset that `frame_size` implies for a stream that begins at `first_offset`.
bool is_regular_frame(ByteRange frame, std::int64_t first_offset, double frame_size) {
  const double offset_error = std::remainder(static_cast<double>(frame.begin - first_offset), frame_size);
  // A frame includes a hole that follows it.
  return frame.size() > minimum_hole_size || std::max(std::abs(static_cast<double>(frame.size()) - frame_size),
                                                      std::abs(offset_error) / 2) <= maximum_padding_size;
}

/// Whether the frames at `probe_count` offsets of `range` are regular.
bool has_frame_size(FormatInput& input, const AVStream& stream, ByteRange range, double frame_size,
                    std::int64_t probe_count) {
  const auto is_regular = [&](ByteRange frame) { return is_regular_frame(frame, range.begin, frame_size); };
  // The last frame includes the tags that follow it.
  const std::int64_t size = range.size() - std::llround((sampled_audio_frame_count + 4) * frame_size);
  for (std::int64_t index = 1; index <= probe_count && size > 0; ++index) {
    if (!std::ranges::all_of(sample_frames(input, stream, range.begin + size * index / probe_count), is_regular)) {
      return false;
    }
  }
  return true;
}

/// Returns the mean size of a frame if the frames at the start of the file have one size, or else 0.
double measure_constant_frame_size(FormatInput& input, const AVStream& stream, const AVPacket& first) {
  bool is_padded = false;
  const std::vector<ByteRange> frames = sample_frames(input, stream, first.pos);
  for (const ByteRange frame : frames) {
    if (std::abs(frame.size() - first.size) > maximum_padding_size) {
      return 0;
    }
    is_padded |= frame.size() != first.size;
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

/// Appends the seek points of a stream to `points`, which holds its first frame. Returns the duration, in which a hole
/// counts with the mean bit rate of the frames before it.
double scan_elementary_stream(FormatInput& input, const AVStream& stream, std::vector<SeekPoint>& points,
                              HeaderRecorder& recorder) {
  BlockCache& file = input.get_source();
  file.prefetch_range(0, file.get_size());
  input.seek_frame(-1, points.front().offset, AVSEEK_FLAG_BYTE);
  for (SeekPoint previous = points.front(), next = previous;;) {
    file.trim();
    const Packet packet = read_stream_packet(input, stream.index);
    next.offset = packet ? packet->pos : file.get_size();
    const bool follows_hole = previous.offset > points.front().offset && is_hole(file, {previous.offset, next.offset});
    if (follows_hole) {
      next.time_s = previous.time_s * static_cast<double>(next.offset - points.front().offset) /
                    static_cast<double>(previous.offset - points.front().offset);
    }
    if (!packet) {
      return next.time_s;
    }
    recorder.add_packet(*stream.codecpar, *packet);
    const bool is_sync = (packet->flags & AV_PKT_FLAG_KEY) != 0 || stream.codecpar->codec_id == AV_CODEC_ID_AAC;
    if (follows_hole || (is_sync && next.time_s >= points.back().time_s + seek_point_interval_s)) {
      points.push_back(next);
    }
    previous = next;
    next.time_s += get_duration_s(*packet, stream);
  }
}

/// Returns the size of an APEv2 tag at the end of `file`, or before an ID3v1 tag there. It may hold a large picture.
std::int64_t measure_trailing_tag(BlockCache& file) {
  constexpr std::int64_t footer_size = 32;
  for (const std::int64_t end : {file.get_size(), file.get_size() - 128}) {
    if (const std::string footer = file.read_range({end - footer_size, end});
        std::ssize(footer) == footer_size && footer.starts_with("APETAGEX")) {
      return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&footer[12]));
    }
  }
  return 0;
}

/// Fills in the seek points of `layout`, from the packet `first` on, and returns the duration.
double index_elementary_stream(FormatInput& input, const AVStream& stream, const AVPacket& first,
                               double film_duration_s, bool has_rate_change, AudioFileLayout& layout,
                               HeaderRecorder& recorder) {
  const std::int64_t size = input.get_source().get_size();
  layout.seek_points = {{0, first.pos}};
  layout.frame_duration_s = get_duration_s(first, stream);
  layout.frame_size =
      stream.codecpar->codec_id == AV_CODEC_ID_AAC ? 0 : measure_constant_frame_size(input, stream, first);
  if (layout.frame_size > 0) {
    const ByteRange range{first.pos, size - measure_trailing_tag(input.get_source())};
    const double duration_s = static_cast<double>(range.size()) / layout.frame_size * layout.frame_duration_s;
    const bool is_plausible = std::abs(duration_s / film_duration_s - 1) < maximum_duration_error;
    const std::int64_t sparse_probe_count = is_plausible ? minimum_rate_probe_count : maximum_rate_probe_count;
    const std::int64_t probe_count =
        size > maximum_verified_size
            ? sparse_probe_count
            : std::min(range.size() / first.size / (sampled_audio_frame_count / 2), dense_rate_probe_count);
    if (!has_rate_change && has_frame_size(input, stream, range, layout.frame_size, probe_count)) {
      return duration_s;
    }
    layout.frame_size = 0;
  } else if (size > maximum_variable_rate_stream_size) {
    throw Error(ErrorCode::unsupported_media, fmt::format("the stream has a variable bit rate and exceeds {} MiB",
                                                          maximum_variable_rate_stream_size >> 20));
  }
  return scan_elementary_stream(input, stream, layout.seek_points, recorder);
}

/// Returns the first packet of each audio stream that has a decoder, by stream index.
std::map<int, Packet> read_first_packets(FormatInput& input) {
  std::set<int> missing_indexes;
  for (const AVStream* stream : list_streams(*input.get_format())) {
    if (stream->codecpar->codec_type == AVMEDIA_TYPE_AUDIO && avcodec_find_decoder(stream->codecpar->codec_id) &&
        missing_indexes.size() < maximum_tracks_per_kind) {
      missing_indexes.insert(stream->index);
    }
  }
  std::map<int, Packet> packets;
  for (Packet packet; !missing_indexes.empty() && (packet = input.read_packet());) {
    if (const int index = packet->stream_index; packet->size > 0 && missing_indexes.erase(index) > 0) {
      packets[index] = std::exchange(packet, nullptr);
    }
  }
  if (packets.empty()) {
    throw Error(ErrorCode::source_damaged, "the file has no audio packet with a decoder");
  }
  return packets;
}

SourceTrack index_stream(FormatInput& input, const Sidecar& sidecar, const AVPacket& first, const SourceLayout& film) {
  const AVFormatContext& format = *input.get_format();
  const AVStream& stream = *list_streams(format)[first.stream_index];
  SourceTrack track{.stream_index = first.stream_index, .file_index = sidecar.file_index};
  AudioFileLayout& layout = track.audio_file.emplace(AudioFileLayout{sidecar.source_range});
  std::optional<double> duration_s;
  const double origin_s = film.find_sidecar_origin_s();
  layout.start_s = film.start_s - origin_s;
  HeaderRecorder recorder;
  recorder.add_packet(*stream.codecpar, first);
  if (is_elementary_stream(format)) {
    // An MP3 file states its encoder's delay.
    layout.start_s += to_source_time_s(std::max(stream.start_time, 0L), stream);
    duration_s = index_elementary_stream(input, stream, first, film.end_s - origin_s,
                                         film.corrections.variable_rate_file_indexes.contains(sidecar.file_index),
                                         layout, recorder);
  } else if (format.duration > 0) {
    duration_s = static_cast<double>(format.duration) / AV_TIME_BASE;
  }
  const double first_time_s = layout.seek_points.empty() ? get_packet_time_s(first).value_or(0) : 0;
  if (identify_container(format.iformat) == Container::matroska) {
    track.frame_grid_origin_s = first_time_s + std::round(origin_s * 1000) / 1000;
  }
  if (duration_s && *duration_s < (film.end_s - film.start_s) / 2) {
    throw Error(ErrorCode::unsupported_media,
                fmt::format("the file lasts {:.0f} s, less than half the film", *duration_s));
  }
  layout.first_time_s = first_time_s;
  layout.end_s = duration_s.value_or(0);
  track.headers = recorder.get_history(*stream.codecpar);
  return track;
}

Rendition describe_track(const FormatInput& input, int stream_index, const Rendition& by_file_name) {
  const AVFormatContext& format = *input.get_format();
  Rendition track = describe_stream(input.get_source(), format, *list_streams(format)[stream_index]);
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
    for (const auto& [index, packet] : read_first_packets(input)) {
      tracks.emplace_back(describe_track(input, index, sidecar.track), index_stream(input, sidecar, *packet, layout));
    }
  } catch (const Error& error) {
    if (error.get_origin() != FailureOrigin::source) {
      throw;
    }
    log_warning("audio_file_ignored", {{"file_index", sidecar.file_index}, {"reason", error.what()}});
  }
  return tracks;
}

bool has_unindexed_rate_change(SourceReader& source, const SourceTrack& track) {
  // Damage makes a frame or two irregular, and leaves the offsets of the later ones.
  constexpr int minimum_irregular_count = 4;
  const AudioFileLayout& layout = track.audio_file.value();
  if (layout.frame_size == 0) {
    return false;
  }
  SourceSlice slice(source, layout.range);
  BlockCache file(slice);
  file.set_sequential();
  FormatInput input(file);
  open_file(input);
  for (int count = 0; const Packet packet = read_stream_packet(input, track.stream_index);) {
    const ByteRange frame{packet->pos, packet->pos + packet->size};
    count = is_regular_frame(frame, layout.seek_points.front().offset, layout.frame_size) ? 0 : count + 1;
    if (count == minimum_irregular_count) {
      return true;
    }
  }
  return false;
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
  const auto shift_packet = [this](Packet packet) {
    if (packet && packet->pts != AV_NOPTS_VALUE) {
      packet->pts = av_sat_add64(packet->pts, std::llround(shift_s_ / av_q2d(packet->time_base)));
    }
    if (packet) {
      packet->dts = packet->pts;
    }
    return packet;
  };
  begin_s_ = window.begin_s - shift_s_;
  Packet first = file_.seek_points.empty() ? seek_in_container(begin_s_) : seek_in_elementary_stream(begin_s_);
  return collect_audio_packets(shift_packet(std::move(first)), window, [&] { return shift_packet(read_packet()); });
}

void AudioFileReader::require_silence(TimeWindow window) {
  const TimeWindow times{window.begin_s - shift_s_,
                         std::min(window.end_s - shift_s_, file_.end_s - duration_tolerance_s)};
  if (times.begin_s >= file_.first_time_s && times.begin_s < times.end_s && !has_gap(times)) {
    throw Error(
        ErrorCode::source_damaged,
        fmt::format("the audio file is damaged or truncated: it has no decodable frame from {:.1f} s to {:.1f} s",
                    times.begin_s, times.end_s));
  }
}

bool AudioFileReader::has_gap(TimeWindow times) {
  if (!file_.seek_points.empty()) {
    return false;
  }
  // With a codec delay, Matroska's seek skips the packet of the cue point, which may be the last one before the gap.
  FormatInput input(input_.get_source());
  Packet packet;
  for (double margin_s = 0; !packet || get_packet_time_s(*packet) > times.begin_s;) {
    check_libav_call(input.open_format(*input_.get_format()->iformat, 0), "read the audio file's header again");
    const bool is_at_start = times.begin_s - margin_s <= file_.first_time_s;
    if (!is_at_start && input.seek_to_time(get_stream(), times.begin_s - margin_s) < 0) {
      return false;
    }
    packet = input.read_packet();
    if (is_at_start || !packet) {
      break;
    }
    margin_s = std::max(2 * margin_s, seek_margin_s);
  }
  // The packets of a lace have the same position.
  std::optional<ByteRange> block;
  for (; packet; packet = input.read_packet()) {
    const double time_s = get_packet_time_s(*packet).value_or(times.begin_s);
    if (block ? packet->pos - block->end > maximum_header_size : time_s > times.begin_s) {
      return false;
    }
    if (time_s >= times.end_s || (time_s > times.begin_s && packet->stream_index == stream_index_)) {
      return time_s >= times.end_s;
    }
    block = {packet->pos, (block && block->begin == packet->pos ? block->end : packet->pos) + packet->size};
  }
  return false;
}

Packet AudioFileReader::seek_in_container(double time_s) {
  const AVStream& stream = get_stream();
  const double target_s = time_s - seek_margin_s;
  const bool is_at_start = target_s <= to_source_time_s(std::max(stream.start_time, 0L), stream);
  if (is_at_start || input_.seek_to_time(stream, target_s) >= 0) {
    return read_packet();
  }
  // A seek fails after the end of the file, and in FLAC if its bisection meets a damaged part.
  const bool is_flac = std::string_view(input_.get_format()->iformat->name) == "flac";
  return is_flac && time_s < file_.end_s ? seek_by_bytes(time_s) : nullptr;
}

Packet AudioFileReader::seek_by_bytes(double time_s) {
  const double bytes_per_second = static_cast<double>(input_.get_source().get_size()) / file_.end_s;
  for (double margin_s = seek_margin_s;; margin_s *= 2) {
    input_.seek_frame(-1, std::llround(std::max(time_s - margin_s, 0.0) * bytes_per_second), AVSEEK_FLAG_BYTE);
    // The first packet is the end of a frame.
    read_packet();
    if (Packet packet = read_packet();
        margin_s >= time_s || (packet && get_packet_time_s(*packet).value_or(time_s) < time_s)) {
      return packet;
    }
  }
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
      counted_time_s_ = find_frame_time_s(packet->pos).value() + file_.frame_duration_s;
      return read_packet();
    }
  }
  return nullptr;
}

std::optional<double> AudioFileReader::find_frame_time_s(std::int64_t offset) const {
  if (file_.frame_size > 0) {
    return std::round(static_cast<double>(offset - file_.seek_points.front().offset) / file_.frame_size) *
           file_.frame_duration_s;
  }
  const auto point = std::ranges::lower_bound(file_.seek_points, offset, {}, &SeekPoint::offset);
  return point != file_.seek_points.end() && point->offset == offset ? std::optional(point->time_s) : std::nullopt;
}

Packet AudioFileReader::read_matroska_packet() {
  if (pending_packets_.empty()) {
    Packet packet = read_stream_packet(input_, stream_index_);
    if (!packet) {
      return nullptr;
    }
    const double time_s = get_packet_time_s(*packet).value_or(begin_s_);
    if (time_s > std::max(begin_s_, file_.first_time_s) && packet->pos - end_offset_ > minimum_hole_size) {
      std::ranges::move(read_headless_cluster(input_, end_offset_, *packet), std::back_inserter(pending_packets_));
    }
    end_offset_ = packet->pos + packet->size;
    pending_packets_.push_back(std::move(packet));
  }
  Packet packet = std::move(pending_packets_.front());
  pending_packets_.pop_front();
  return packet;
}

Packet AudioFileReader::read_packet() {
  if (identify_container(input_.get_format()->iformat) == Container::matroska) {
    return read_matroska_packet();
  }
  Packet packet = read_stream_packet(input_, stream_index_);
  if (packet && counted_time_s_) {
    // The count falls behind where the demuxer skips damaged bytes.
    if (const auto time_s = find_frame_time_s(packet->pos); time_s > *counted_time_s_ + 1.5 * file_.frame_duration_s) {
      counted_time_s_ = time_s;
    }
    packet->pts = std::llround(*counted_time_s_ / av_q2d(packet->time_base));
    *counted_time_s_ += get_duration_s(*packet, get_stream());
  }
  return packet;
}

}  // namespace playhead
