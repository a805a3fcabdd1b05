import type { Track } from "./api.js";
import type { TrackSelection } from "./engine.js";

/**
 * Returns `preferred` as far as the film has its tracks. Without it, subtitles are on only if they are forced and in
 * the language of the audio: those translate the passages in other languages.
 */
export function selectInitialTracks(tracks: Track[], preferred?: TrackSelection): TrackSelection {
  const audioTracks = tracks.filter(({ kind }) => kind === "audio");
  const audio =
    audioTracks.find(({ id }) => id === preferred?.audioTrack) ?? audioTracks.find(({ is_default }) => is_default);
  const isSelected = ({ id, is_forced, language }: Track): boolean =>
    preferred
      ? id === preferred.subtitleTrack
      : is_forced && (!language || !audio?.language || language === audio.language);
  const subtitles = tracks.find((track) => track.kind === "subtitles" && isSelected(track));
  return { audioTrack: audio?.id, subtitleTrack: subtitles?.id };
}
