/** Every text that explains a state or an error to a member, who knows nothing of hosts, tokens and encoders. */
import { rankRenditions, SOURCE_RENDITION } from "../../library/api.js";
import type { Film, PlayheadError, VideoRendition, WaitStatus } from "../../library/index.js";
import { formatCount, formatTime } from "../shared/format.js";
import type { FilmItem } from "./titles.js";

/** After these refusals the host is answering and the work continues, so the status says more. */
const PROGRESS_CODES = ["stale_generation", "not_planned", "hold_timeout", "encoder_failed"];

const WAIT_TEXTS: Partial<Record<string, string>> = {
  queued: "Waiting for a free server…",
  encoding: "Preparing this part of the film…",
  swarm_unavailable: "Nobody is sharing this part of the film right now. It will play as soon as someone does.",
  swarm_choked: "The people who share this film are busy. It will play as soon as one of them has room.",
  over_capacity: "The servers are full. The film will play as soon as there is room.",
  disk_full: "The server has run out of disk space. Still trying…",
};

const INDEXING_TEXTS: Partial<Record<string, string>> = {
  queued: "Not ready yet: other new films come first.",
  uploading: "Not ready yet: the club is still uploading this film.",
  no_peers: "Not ready yet: nobody is sharing this film right now.",
  dead: "Not ready yet: nobody is sharing this film right now.",
  choked: "Not ready yet: the people who share this film are busy.",
  no_owner: "Not ready yet: no server can prepare this film. Please tell the club.",
};

/** The keys are error codes, and the values of an error's `reason`. */
const ERROR_TEXTS: Partial<Record<string, string>> = {
  member_revoked: "The club has ended your access. Ask the club if you think this is a mistake.",
  link_revoked: "The club has ended this viewing.",
  device_removed: "This device has been removed from your devices.",
  device_expired: "Open the club’s link on your phone or computer, and this device works again.",
  stream_limit: "You are watching on another device.",
  unauthorized: "Your link has expired. Ask the club for a new link.",
  forbidden: "Your link is for another film. Ask the club for a link to this one.",
  not_found: "This film is not in the club's library any more.",
  limit_exceeded: "Too many films are playing with your link. Close another one and try again.",
  unsupported_media: "The club's copy of this film cannot be played.",
  invalid_torrent: "The club's copy of this film cannot be played.",
  source_damaged: "The club's copy of this film is damaged.",
  unsupported_video: "This browser cannot show this film’s Dolby Vision. Use “Play on another device”.",
  unsupported_browser: "This browser cannot play films. Update it, or use “Play on another device”.",
  playback_failed: "This browser could not play the film.",
};

export const DAMAGE_TEXTS = {
  audio: "This audio track is damaged here.",
  video: "A damaged part of the film was skipped.",
};

export const PLAIN_SUBTITLES_TEXT = "The subtitles’ styles could not be loaded, so they show as plain text.";

function describeConnection(): string {
  return navigator.onLine ? "Reconnecting to the server…" : "You are offline.";
}

export function describeWait(refusal?: PlayheadError, status?: WaitStatus): string {
  if (refusal && !PROGRESS_CODES.includes(refusal.code)) {
    return WAIT_TEXTS[refusal.code] ?? describeConnection();
  }
  if (status?.reason === "downloading" && status.peer_count > 0) {
    const speed = (status.throughput_ratio ?? 1) < 1 ? ", more slowly than it plays" : "";
    return `Downloading this part of the film from ${formatCount(status.peer_count, "source")}${speed}…`;
  }
  return WAIT_TEXTS[status?.reason ?? ""] ?? "Fetching this part of the film…";
}

export function describeError(error?: PlayheadError): string | undefined {
  const fallback = error?.body.retryable ? describeConnection() : "Something went wrong. Please tell the club.";
  return error && (ERROR_TEXTS[error.body.reason ?? ""] ?? ERROR_TEXTS[error.code] ?? fallback);
}

export function describeFilm(film: Film & Pick<FilmItem, "release">): string {
  if (film.state === "ready") {
    return `${formatTime(film.duration_s)} · ${film.release?.label ?? formatResolution(rankRenditions(film)[0])}`;
  }
  return film.failure
    ? (ERROR_TEXTS[film.failure.error] ?? "This film could not be prepared. Please tell the club.")
    : (INDEXING_TEXTS[film.indexing?.reason ?? ""] ?? "Getting this film ready…");
}

/** A wide film is named after the 16:9 frame that it fills. */
function formatResolution({ id, width, height }: VideoRendition): string {
  const [shortSide, longSide] = [Math.min(width, height), Math.max(width, height)];
  return id === SOURCE_RENDITION ? `${Math.max(shortSide, Math.round((longSide * 9) / 16))}p` : id;
}

export function nameRendition(id: string): string {
  return id === SOURCE_RENDITION ? "Original" : id;
}
