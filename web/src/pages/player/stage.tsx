import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";

import type { ReadyFilm } from "../../library/index.js";
import { useWindowEvent } from "../shared/hooks.js";
import { toggleFullscreen, togglePlayback } from "./actions.js";
import { Controls } from "./controls.js";
import { FailureNotice, PlaybackNotice, UnknownProgressNotice } from "./notices.js";
import { useRaisedCues } from "./raised_cues.js";
import { handleShortcut } from "./shortcuts.js";
import type { PlaybackResult } from "./use_playback.js";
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

interface StageProps extends PlaybackResult {
  film: ReadyFilm;
  onVideo: (video: HTMLVideoElement | null) => void;
  onRetry: () => void;
}

/** The video with its controls and notices. */
export function Stage(props: StageProps): JSX.Element {
  const { film, playback, failure, hasRendererFailed, unknownProgress, onVideo, onRetry } = props;
  const [isIdle, recordActivity] = useIdleState();
  const isTabbing = useRef(false);
  const handleKey = (event: KeyboardEvent): void => {
    recordActivity();
    isTabbing.current ||= event.key === "Tab";
    if (playback && !failure) {
      handleShortcut(event, playback);
    }
  };
  useWindowEvent("keydown", handleKey, document);
  const areControlsHidden = isIdle && playback?.status.state === "playing";
  // A focused control stays visible, and a remote control has no key that leaves it.
  useEffect(() => {
    const control = document.activeElement;
    if (areControlsHidden && !isTabbing.current && control?.matches(".controls :not([role=menuitemradio])")) {
      (control as HTMLElement).blur();
    }
  }, [areControlsHidden]);
  useRaisedCues(playback?.video, !areControlsHidden);
  // A tap only reveals the controls, and a click beside an open menu only closes that.
  const isPlainPress = useRef(false);
  const wasMenuOpen = useRef(false);
  const hasClosedMenu = useRef(false);
  const handleMouseDown = ({ detail }: MouseEvent): void => {
    // The second press of a double click counts as its first did.
    hasClosedMenu.current = detail > 1 ? hasClosedMenu.current : wasMenuOpen.current;
    isPlainPress.current = !hasClosedMenu.current;
  };
  const handlePointerUp = ({ pointerType, button }: PointerEvent): void => {
    if (playback && pointerType === "mouse" && button === 0 && isPlainPress.current) {
      togglePlayback(playback);
    }
    isPlainPress.current = false;
  };
  const [{ width, height }] = film.renditions;
  return (
    <section
      class={areControlsHidden ? "stage idle" : "stage"}
      style={{ "--aspect-ratio": width / height }}
      aria-label="Player"
      onPointerMove={({ pointerType }) => pointerType === "mouse" && recordActivity()}
      onTouchMove={recordActivity}
      onClick={recordActivity}
    >
      <div
        class={failure ? "screen failed" : "screen"}
        onPointerDown={() => (wasMenuOpen.current = document.querySelector("[role=menu]") !== null)}
        onMouseDown={handleMouseDown}
        onPointerUp={handlePointerUp}
        onDblClick={playback && (() => hasClosedMenu.current || toggleFullscreen(playback))}
      >
        <video
          ref={onVideo}
          playsInline
          // Firefox has no API for it, and puts a button of its own over the menus, where it takes their clicks.
          disablePictureInPicture={!document.pictureInPictureEnabled}
        />
      </div>
      <div class="notice" role="status">
        {failure ? (
          <FailureNotice error={failure} onRetry={onRetry} />
        ) : unknownProgress ? (
          <UnknownProgressNotice {...unknownProgress} />
        ) : (
          playback && <PlaybackNotice playback={playback} hasRendererFailed={hasRendererFailed} />
        )}
      </div>
      {playback && !failure && <Controls playback={playback} />}
    </section>
  );
}
