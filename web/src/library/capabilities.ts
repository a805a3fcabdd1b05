/** What this browser, its display and its audio output can play. */

import { SOURCE_RENDITION, type AlternateAudio, type ReadyFilm, type VideoRendition } from "./api.js";

export const STEREO_CODECS = "mp4a.40.2";
/** Alternate audio may take this share of the link's throughput. */
const MAX_AUDIO_UTILIZATION = 0.15;

let outputChannelCount: number | undefined;

/** An iPhone has only the managed kind, which TypeScript's DOM library lacks. */
export function getMediaSourceClass(): typeof MediaSource | undefined {
  const scope = globalThis as Partial<Record<"MediaSource" | "ManagedMediaSource", typeof MediaSource>>;
  return scope.MediaSource ?? scope.ManagedMediaSource;
}

export function formatMimeType(kind: "video" | "audio", codecs: string): string {
  return `${kind}/mp4; codecs="${codecs}"`;
}

/** Returns whether one source buffer can take `codecs` after `previousCodecs`. Without changeType(), only their profiles may differ. */
function canAppend(kind: "video" | "audio", codecs: string, previousCodecs: string): boolean {
  // An iPhone has only the managed kind, which has changeType().
  const hasChangeType = typeof SourceBuffer === "undefined" || "changeType" in SourceBuffer.prototype;
  const canSwitch = hasChangeType || codecs.split(".")[0] === previousCodecs.split(".")[0];
  return canSwitch && (getMediaSourceClass()?.isTypeSupported(formatMimeType(kind, codecs)) ?? false);
}

/** Firefox answers only the first query, and other browsers only the second. */
function hasHdrDisplay(): boolean {
  return matchMedia("(video-dynamic-range: high), (dynamic-range: high)").matches;
}

function getOutputChannelCount(): number {
  if (outputChannelCount === undefined) {
    const context = new AudioContext();
    outputChannelCount = context.destination.maxChannelCount;
    void context.close();
  }
  return outputChannelCount;
}

/**
 * Returns whether `rendition` of `film` plays with the right colours: in `nativeVideo`'s own HLS player, or without it
 * through a media source. Every supported browser claims to decode the transcodes.
 */
export function canShowRendition(film: ReadyFilm, rendition: VideoRendition, nativeVideo?: HTMLVideoElement): boolean {
  const { id, codecs, video_range = "SDR" } = rendition;
  if (id !== SOURCE_RENDITION) {
    return true;
  }
  const isDecoded = nativeVideo
    ? nativeVideo.canPlayType(formatMimeType("video", codecs)) !== ""
    : canAppend("video", codecs, film.renditions[0].codecs);
  // Firefox clips the full range as if it were the limited one, and no API reveals that.
  const clipsRange = rendition.is_full_range && navigator.userAgent.includes("Firefox/");
  // Only some browsers tone-map. A film without transcodes is Dolby Vision, whose decoder maps to any display.
  const isWashedOut = video_range !== "SDR" && film.renditions.length > 1 && !hasHdrDisplay();
  // Chromium takes only IDR pictures for keyframes, whatever the container states.
  const cannotSeek = rendition.has_recovery_points && navigator.userAgent.includes("Chrome/");
  return isDecoded && !clipsRange && !isWashedOut && !cannotSeek;
}

/**
 * Returns the rendition in which to play the audio track `trackId` beside `videoRendition`. Surround sound is for an
 * output that has the channels. A copy also goes with `source`, because then no encoder is involved.
 */
export function selectAudioRendition(
  alternates: AlternateAudio[],
  trackId: string,
  videoRendition: string,
  linkBitsPerSecond: number,
): string {
  const alternate = alternates.find(({ stereo_rendition }) => stereo_rendition === trackId);
  if (
    !alternate ||
    alternate.bits_per_second > MAX_AUDIO_UTILIZATION * linkBitsPerSecond ||
    !canAppend("audio", alternate.codecs, STEREO_CODECS)
  ) {
    return trackId;
  }
  const isBetter =
    (alternate.is_copied_audio && videoRendition === SOURCE_RENDITION) ||
    (alternate.channel_count > 2 && getOutputChannelCount() > 2);
  return isBetter ? alternate.id : trackId;
}
