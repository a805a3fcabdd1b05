import {
  changeVolume,
  cycleSubtitles,
  focusControls,
  seekBy,
  seekNear,
  SKIP_S,
  toggleFullscreen,
  toggleMute,
  togglePlayback,
  type Playback,
} from "./actions.js";

interface Shortcut {
  /** Matches KeyboardEvent.key. */
  keyPattern: RegExp;
  keyLabel: string;
  description: string;
  runAction: (playback: Playback, key: string) => void;
}

export const SHORTCUTS: Shortcut[] = [
  {
    keyPattern: /^([ k]|MediaPlayPause)$/i,
    keyLabel: "Space",
    description: "Play or pause",
    runAction: togglePlayback,
  },
  { keyPattern: /^Enter$/, keyLabel: "Enter", description: "Pause and select a control", runAction: focusControls },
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
    runAction: (playback, key) => seekNear(playback, (playback.status.film.duration_s * Number(key)) / 10),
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

/** Leaves the browser's own shortcuts, and the keys that operate or leave the focused control, alone. */
export function handleShortcut(event: KeyboardEvent, playback: Playback): void {
  // A button of a dialog that has just closed keeps the focus until the next frame.
  const target = (event.target as Element).closest("dialog:not([open])") ? document.body : (event.target as Element);
  const isSeekBarKey = target.matches(".seek-bar input") && !/^Arrow(Up|Down)$/.test(event.key);
  const isControlKey =
    target.closest("dialog") !== null ||
    (event.key === " " && target.matches("button, summary")) ||
    (/^(Arrow|Enter)/.test(event.key) && target !== document.body && !isSeekBarKey);
  const shortcut = SHORTCUTS.find(({ keyPattern }) => keyPattern.test(event.key));
  if (shortcut && !isControlKey && !event.defaultPrevented && !event.ctrlKey && !event.altKey && !event.metaKey) {
    event.preventDefault();
    shortcut.runAction(playback, event.key);
  }
}
