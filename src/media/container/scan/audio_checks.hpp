#pragma once

#include "media/container/scan/packet_checks.hpp"
#include "media/media_index.hpp"

namespace playhead {

/// Returns the checks of the audio that a pass over the file reads with the video.
PacketChecks make_audio_checks(const ScanContext& context);

/// Checks the copied tracks of a file with a packet index, whose demuxer reads one stream at a time. `demuxer` is that
/// of `context`.
void check_indexed_audio(Demuxer& demuxer, const ScanContext& context);

/// Checks the copied tracks of the audio files beside the film.
void check_audio_files(SourceReader& source, const MediaIndex& index, IndexCorrections& corrections,
                       ScanResult& result);

}  // namespace playhead
