import { Play, RotateCcw } from "lucide-preact";
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";

import type { PlayheadError, WaitStatus } from "../../library/index.js";
import { formatTime } from "../shared/format.js";
import { startPlayback, type Playback } from "./actions.js";
import { DAMAGE_TEXTS, describeError, describeWait, PLAIN_SUBTITLES_TEXT } from "./messages.js";

/** Most waits are shorter, and cause no request. */
const POLL_INTERVAL_MS = 2000;

/** Says why the viewer waits. Render it only in the state `waiting`, because it polls the proxy. */
function WaitReason({ playback: { player, status } }: { playback: Playback }): JSX.Element {
  const [waitStatus, setWaitStatus] = useState<WaitStatus>();
  useEffect(() => {
    const timer = setInterval(() => void player.fetchWaitStatus().then(setWaitStatus), POLL_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [player]);
  return <div class="wait-reason">{describeWait(status.refusal, waitStatus)}</div>;
}

export function FailureNotice({ error, onRetry }: { error: PlayheadError; onRetry: () => void }): JSX.Element {
  return (
    <div class="failure">
      <p>{describeError(error)}</p>
      <button class="primary" onClick={onRetry}>
        Try again
      </button>
      <details class="muted">
        <summary>Details</summary>
        {error.message}
      </details>
    </div>
  );
}

export function UnknownProgressNotice({ positionS, confirm }: { positionS: number; confirm: () => void }): JSX.Element {
  return (
    <div class="failure">
      <p>Your position in this film cannot be read just now. The film starts as soon as it can.</p>
      <button onClick={confirm}>Play from {formatTime(positionS)} and replace it</button>
    </div>
  );
}

/** Says why the picture stands still, unless the viewer has paused it, or why picture or sound is missing. */
export function PlaybackNotice(props: { playback: Playback; hasRendererFailed?: boolean }): JSX.Element | null {
  const { playback, hasRendererFailed } = props;
  const { video, status } = playback;
  // A browser that blocks autoplay leaves the video paused, and may load nothing.
  if (video.ended || (video.paused && video.played.length === 0)) {
    return (
      <button class="primary prompt" onClick={() => startPlayback(playback)}>
        {video.ended ? <RotateCcw size={20} /> : <Play size={20} />} {video.ended ? "Watch again" : "Play"}
      </button>
    );
  }
  if (status.state === "waiting") {
    return <WaitReason playback={playback} />;
  }
  const text = status.damage ? DAMAGE_TEXTS[status.damage] : hasRendererFailed && PLAIN_SUBTITLES_TEXT;
  return text ? <div class="damage">{text}</div> : null;
}
