#pragma once

#include "media/audio_format.hpp"
#include "media/container/demux/demuxer.hpp"

namespace playhead {

/// Fills `info.alternate_audio`, and SourceTrack::alternate of the audio tracks that have one. A track is copied if it
/// is AAC-LC, AC-3 or E-AC-3 whose frames follow each other without a gap. Any other with over two channels gets 5.1
/// AC-3.
void add_alternate_audio(Demuxer& demuxer, SourceReader& source, FilmInfo& info, SourceLayout& layout);

/// Returns the number of the frame of `format` that begins at the source time `time_s`, or nullopt if none does within
/// the precision of Matroska's timestamps.
std::optional<std::int64_t> find_audio_frame_number(const AlternateAudioFormat& format, const SourceLayout& layout,
                                                    double time_s);
/// The same for the nearest frame.
std::int64_t round_to_audio_frame(const AlternateAudioFormat& format, const SourceLayout& layout, double time_s);

inline bool is_aac(const AlternateAudioFormat& format) { return format.frame_size == aac_frame_size; }

/// Returns the bit rate of the frames that are encoded where `copy` can take none from the film.
std::int64_t get_filling_bit_rate(const Rendition& copy);

/// Whether `packet` of `stream` is a frame that the init segment of `format` describes. See also AacVerifier.
bool can_copy_audio_packet(const AlternateAudioFormat& format, const AVStream& stream, const AVPacket& packet);

}  // namespace playhead
