import type { JSX } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";

import { Player, type ReadyFilm } from "../../library/index.js";
import { SessionContext, useWindowEvent } from "../shared/hooks.js";
import { Controls } from "./controls.js";
import { loadResumePosition, saveResumePosition } from "./resume.js";
import { handleShortcut, startPlayback, toggleFullscreen, togglePlayback, type Playback } from "./shortcuts.js";
import { WaitReason } from "./wait_reason.js";
import "./stage.css";

const IDLE_TIMEOUT_MS = 3000;

/** Returns whether the user has been inactive for IDLE_TIMEOUT_MS, and a function that records activity. */
function useIdleState(): [boolean, () => void] {
  const [isIdle, setIdle] = useState(false);
  const timer = useRef<number>();
  const recordActivity = (): void => {
    setIdle(false);
    clearTimeout(timer.current);
    timer.current = setTimeout(() => setIdle(true), IDLE_TIMEOUT_MS);
  };
  useEffect(recordActivity, []);
  return [isIdle, recordActivity];
}

/** The video with its controls and messages. */
export function Stage({ film, onRetry }: { film: ReadyFilm; onRetry: () => void }): JSX.Element {
  const { serverUrl, token } = useContext(SessionContext);
  const [video, setVideo] = useState<HTMLVideoElement | null>(null);
  const [playback, setPlayback] = useState<Playback>();
  const [isIdle, recordActivity] = useIdleState();

  useEffect(() => {
    if (!video) {
      return;
    }
    const player = new Player(video, { serverUrl, token, film, positionS: loadResumePosition(film) });
    const updatePlayback = (): void => {
      const status = player.getStatus();
      saveResumePosition(film, Math.floor(status.positionS));
      setPlayback({ film, player, status, video });
    };
    player.addEventListener("change", updatePlayback);
    video.onvolumechange = updatePlayback;
    updatePlayback();
    startPlayback(video);
    return () => player.destroy();
  }, [video, film, token]);

  useWindowEvent("keydown", (event) => {
    recordActivity();
    if (playback) {
      handleShortcut(event, playback);
    }
  });

  // A tap only reveals the controls.
  const handlePointerUp = ({ pointerType, button }: PointerEvent): void => {
    if (playback && pointerType === "mouse" && button === 0) {
      togglePlayback(playback);
    }
  };
  const status = playback?.status;
  return (
    <section
      class={isIdle && status?.state === "playing" ? "stage idle" : "stage"}
      aria-label="Player"
      onPointerMove={recordActivity}
      onClick={recordActivity}
    >
      <video
        ref={setVideo}
        playsInline
        // Firefox puts its picture-in-picture button over the menus, where it takes their clicks.
        disablePictureInPicture
        onPointerUp={handlePointerUp}
        onDblClick={playback && (() => toggleFullscreen(playback))}
      />
      <div class="notice" role="status">
        {status?.failure ? (
          <div class="failure">
            <p>Playback stopped: {status.failure.message}</p>
            <button class="primary" onClick={onRetry}>
              Try again
            </button>
          </div>
        ) : (
          playback?.status.state === "waiting" && <WaitReason playback={playback} />
        )}
      </div>
      {playback && !status?.failure && <Controls playback={playback} />}
    </section>
  );
}
