import type { Player, PlayerStatus, ReadyFilm } from "../../library/index.js";

/** What the controls display and act on. */
export interface Playback {
  film: ReadyFilm;
  player: Player;
  status: PlayerStatus;
  video: HTMLVideoElement;
}

export const SKIP_S = 10;

export function startPlayback(video: HTMLVideoElement): void {
  // If the browser blocks autoplay, the video stays paused and the play button is shown.
  video.play().catch(() => undefined);
}

export function togglePlayback({ video }: Playback): void {
  if (video.paused) {
    startPlayback(video);
  } else {
    video.pause();
  }
}

export function toggleMute({ video }: Playback): void {
  video.muted = !video.muted;
}

export function toggleFullscreen({ video }: Playback): void {
  void (document.fullscreenElement ? document.exitFullscreen() : video.parentElement?.requestFullscreen());
}

export function seekBy({ player }: Playback, offsetS: number): void {
  player.seek(player.getStatus().positionS + offsetS);
}

function changeVolume({ video }: Playback, change: number): void {
  video.muted = false;
  video.volume = Math.min(Math.max(video.volume + change, 0), 1);
}

function cycleSubtitles({ film, player, status }: Playback): void {
  const tracks = film.tracks.filter(({ kind }) => kind === "subtitles");
  player.selectSubtitleTrack(tracks.at(tracks.findIndex(({ id }) => id === status.subtitleTrack) + 1)?.id);
}

interface Shortcut {
  /** Matches KeyboardEvent.key. */
  keyPattern: RegExp;
  keyLabel: string;
  description: string;
  runAction: (playback: Playback, key: string) => void;
}

export const SHORTCUTS: Shortcut[] = [
  { keyPattern: /^[ k]$/i, keyLabel: "Space", description: "Play or pause", runAction: togglePlayback },
  {
    keyPattern: /^Arrow(Left|Right)$/,
    keyLabel: "← →",
    description: `Skip ${SKIP_S} s`,
    runAction: (playback, key) => seekBy(playback, key === "ArrowLeft" ? -SKIP_S : SKIP_S),
  },
  {
    keyPattern: /^\d$/,
    keyLabel: "0–9",
    description: "Jump to 0–90%",
    runAction: ({ film, player }, key) => player.seek((film.duration_s * Number(key)) / 10),
  },
  {
    keyPattern: /^Arrow(Up|Down)$/,
    keyLabel: "↑ ↓",
    description: "Volume",
    runAction: (playback, key) => changeVolume(playback, key === "ArrowUp" ? 0.1 : -0.1),
  },
  { keyPattern: /^m$/i, keyLabel: "M", description: "Mute", runAction: toggleMute },
  { keyPattern: /^c$/i, keyLabel: "C", description: "Subtitles", runAction: cycleSubtitles },
  { keyPattern: /^f$/i, keyLabel: "F", description: "Full screen", runAction: toggleFullscreen },
];

/** Leaves the browser's own shortcuts, and the keys that operate the focused control, alone. */
export function handleShortcut(event: KeyboardEvent, playback: Playback): void {
  const target = event.target as Element;
  const isControlKey =
    (event.key === " " && target.matches("button")) || (event.key.startsWith("Arrow") && target.matches(".volume"));
  const shortcut = SHORTCUTS.find(({ keyPattern }) => keyPattern.test(event.key));
  if (shortcut && !isControlKey && !event.defaultPrevented && !event.ctrlKey && !event.altKey && !event.metaKey) {
    event.preventDefault();
    shortcut.runAction(playback, event.key);
  }
}
