import type { Track } from "./api.js";
import type { TrackSelection } from "./engine.js";

/** Returns the primary subtag, so that "pt-BR" matches "pt". */
function getLanguage(track?: Track): string | undefined {
  return track?.language_tag?.split("-")[0];
}

/**
 * Returns the subtitles that go with an audio track. Forced ones in its language translate the passages in other
 * languages. A default track in another language translates all of it.
 */
export function selectDefaultSubtitles(tracks: Track[], audioTrack?: string): string | undefined {
  const language = getLanguage(tracks.find(({ id }) => id === audioTrack));
  const subtitles = tracks.filter(({ kind }) => kind === "subtitles");
  const dubbedLanguages = tracks.filter(({ kind }) => kind === "audio").map(getLanguage);
  const isForeign = (track: Track): boolean =>
    Boolean(language && getLanguage(track) && getLanguage(track) !== language);
  // Forced subtitles in the language of another audio track belong to that one.
  const isTranslation = (track: Track): boolean =>
    track.is_default && isForeign(track) && !(track.is_forced && dubbedLanguages.includes(getLanguage(track)));
  const forced = subtitles.filter((track) => track.is_forced && !isForeign(track));
  return (subtitles.find(isTranslation) ?? forced.find((track) => getLanguage(track) === language) ?? forced.at(0))?.id;
}

/** Returns `preferred` as far as the film has its tracks. A `subtitleTrack` that is set to undefined means none. */
export function selectInitialTracks(tracks: Track[], preferred?: TrackSelection): TrackSelection {
  const findTrack = (kind: Track["kind"], isMatch: (track: Track) => boolean): string | undefined =>
    tracks.find((track) => track.kind === kind && isMatch(track))?.id;
  const audioTrack =
    findTrack("audio", ({ id }) => id === preferred?.audioTrack) ??
    findTrack("audio", ({ is_default }) => is_default) ??
    findTrack("audio", () => true);
  const subtitleTrack =
    preferred && "subtitleTrack" in preferred
      ? findTrack("subtitles", ({ id }) => id === preferred.subtitleTrack)
      : selectDefaultSubtitles(tracks, audioTrack);
  return { audioTrack, subtitleTrack };
}
