import type { Player, PlayerStatus, SeekRange } from "../../library/index.js";

/** On an iPhone only a video element can fill the screen. These members exist only in Safari. */
export interface SafariVideo extends HTMLVideoElement {
  webkitEnterFullscreen?: () => void;
  webkitShowPlaybackTargetPicker?: () => void;
}

/** What the controls display and act on. */
export interface Playback {
  player: Player;
  status: PlayerStatus;
  video: SafariVideo;
}

export const SKIP_S = 10;
/** The seek bar's tolerance is about what a few pixels of it stand for. */
const SEEK_TOLERANCE_SHARE = 1 / 500;
const MIN_SEEK_TOLERANCE_S = 2;
const MAX_SEEK_TOLERANCE_S = 15;
/** A stored position is up to about 5 s early, and a member loses at most 10 s. */
const RESUME_TOLERANCE_S = 5;
const SKIP_ROW_INTERVAL_MS = 1000;

const latestSkips = new WeakMap<Player, { targetS: number; timeMs: number }>();

function createRange(positionS: number, toleranceS: number): SeekRange {
  return { minS: positionS - toleranceS, maxS: positionS + toleranceS };
}

/** A resumed film may repeat a little, and never skips. */
export function getResumeRange(positionS: number): SeekRange {
  return { minS: positionS - RESUME_TOLERANCE_S, maxS: positionS };
}

/** The film's start and its end are exact. */
export function seekNear({ player, status: { film } }: Playback, positionS: number): void {
  const shareS = film.duration_s * SEEK_TOLERANCE_SHARE;
  const toleranceS = Math.min(Math.max(shareS, MIN_SEEK_TOLERANCE_S), MAX_SEEK_TOLERANCE_S);
  const isInside = positionS > 0 && positionS < film.duration_s;
  player.seek(positionS, isInside ? createRange(positionS, toleranceS) : undefined);
}

/** Skips in a row add up from their targets, because the errors of their approximate starts would add up too. */
export function seekBy({ player }: Playback, offsetS: number): void {
  const { positionS, state, film } = player.getStatus();
  const [previous, timeMs, toleranceS] = [latestSkips.get(player), performance.now(), Math.abs(offsetS) / 2];
  const isInRow =
    previous &&
    Math.abs(positionS - previous.targetS) <= toleranceS + SKIP_ROW_INTERVAL_MS / 1000 &&
    (state === "waiting" || timeMs < previous.timeMs + SKIP_ROW_INTERVAL_MS);
  const targetS = Math.min(Math.max((isInRow ? previous.targetS : positionS) + offsetS, 0), film.duration_s);
  latestSkips.set(player, { targetS, timeMs });
  player.seek(targetS, targetS > 0 && targetS < film.duration_s ? createRange(targetS, toleranceS) : undefined);
}

export function startPlayback({ video }: Pick<Playback, "video">): void {
  // If the browser blocks autoplay, the video stays paused and PlaybackNotice shows a button.
  video.play().catch(() => video.dispatchEvent(new Event("pause")));
}

export function togglePlayback({ video }: Playback): void {
  if (video.paused) {
    startPlayback({ video });
  } else {
    video.pause();
  }
}

/** A remote control's OK button. The arrow keys then move between the controls. */
export function focusControls(playback: Playback): void {
  togglePlayback(playback);
  // Hidden controls cannot take the focus until they have been drawn again.
  requestAnimationFrame(() => document.querySelector<HTMLElement>(".transport button:nth-child(2)")?.focus());
}

export function toggleMute({ video }: Playback): void {
  video.muted = !video.muted;
}

export function changeVolume({ video }: Playback, change: number): void {
  video.muted = false;
  video.volume = Math.min(Math.max(video.volume + change, 0), 1);
}

export function cycleSubtitles({ player, status }: Playback): void {
  const tracks = status.tracks.filter(({ kind }) => kind === "subtitles");
  player.selectSubtitleTrack(tracks.at(tracks.findIndex(({ id }) => id === status.subtitleTrack) + 1)?.id);
}

export function toggleFullscreen({ video }: Playback): void {
  if (document.fullscreenElement) {
    void document.exitFullscreen();
  } else if (document.fullscreenEnabled) {
    void video.closest(".stage")?.requestFullscreen();
  } else if (video.readyState > HTMLMediaElement.HAVE_NOTHING) {
    video.webkitEnterFullscreen?.();
  }
}

export function togglePictureInPicture({ video }: Playback): void {
  const change = document.pictureInPictureElement ? document.exitPictureInPicture() : video.requestPictureInPicture();
  // It fails until the video has a picture.
  change.catch(() => undefined);
}

export function startAirPlay({ player, video }: Playback): void {
  player.useNativePlayback();
  video.webkitShowPlaybackTargetPicker?.();
}
