import type { JSX, TargetedPointerEvent } from "preact";
import { useRef, useState } from "preact/hooks";

import { formatShare, formatTime } from "../shared/format.js";
import { useWindowEvent } from "../shared/hooks.js";
import { seekNear, type Playback } from "./actions.js";
import { SeekPreview } from "./seek_preview.js";

/** The thumb's centre stays half of this from each end. */
const THUMB_WIDTH_PX = 14;

interface SeekBarProps {
  playback: Playback;
  /** The position under the thumb while it is dragged. */
  dragPositionS?: number;
  onDrag: (positionS?: number) => void;
}

/**
 * A drag seeks at its end, so the positions on the way cost no download. A press on the track seeks at once, which is
 * about 0.1 s before a click ends.
 */
export function SeekBar({ playback, dragPositionS, onDrag }: SeekBarProps): JSX.Element {
  const { film, bufferedEndS } = playback.status;
  const positionS = dragPositionS ?? playback.status.positionS;
  /** Set from a press of the mouse until it moves. */
  const isPressing = useRef(false);
  const drag = useRef<{ thumbS?: number; soughtS?: number }>({});
  const seekToThumb = (): void => {
    const { thumbS, soughtS } = drag.current;
    if (thumbS !== undefined && thumbS !== soughtS) {
      drag.current.soughtS = thumbS;
      seekNear(playback, thumbS);
    }
  };
  const moveThumb = (thumbS: number): void => {
    onDrag((drag.current.thumbS = thumbS));
    if (isPressing.current && drag.current.soughtS === undefined) {
      seekToThumb();
    }
  };
  const finishDrag = (): void => {
    seekToThumb();
    isPressing.current = false;
    // Firefox repeats the input after `pointerup`.
    setTimeout(() => (drag.current = {}));
    onDrag(undefined);
  };
  // A touch that drags the thumb cancels its pointer, so it ends with no `pointerup`.
  useWindowEvent("pointerup", finishDrag);
  useWindowEvent("touchend", finishDrag);
  useWindowEvent("touchcancel", () => {
    drag.current = {};
    onDrag(undefined);
  });
  const [hoverPositionS, setHoverPositionS] = useState<number>();
  const followPointer = ({ pointerType, offsetX, currentTarget }: TargetedPointerEvent<HTMLElement>): void => {
    isPressing.current = false;
    const share = (offsetX - THUMB_WIDTH_PX / 2) / (currentTarget.offsetWidth - THUMB_WIDTH_PX);
    setHoverPositionS(pointerType === "mouse" ? film.duration_s * Math.min(Math.max(share, 0), 1) : undefined);
  };
  const [isSkipping, setSkipping] = useState(false);
  const previewPositionS = dragPositionS ?? hoverPositionS ?? (isSkipping ? positionS : undefined);
  return (
    <div class="seek-bar">
      {previewPositionS !== undefined && <SeekPreview film={film} positionS={previewPositionS} />}
      <input
        type="range"
        aria-label="Position"
        aria-valuetext={`${formatTime(positionS)} of ${formatTime(film.duration_s)}`}
        max={film.duration_s}
        step="any"
        value={positionS}
        style={{
          "--value": formatShare(positionS, film.duration_s),
          "--buffered": formatShare(dragPositionS ?? bufferedEndS, film.duration_s),
        }}
        onPointerDown={({ pointerType }) => (isPressing.current = pointerType === "mouse")}
        onPointerMove={followPointer}
        onPointerLeave={() => setHoverPositionS(undefined)}
        onKeyDown={({ key }) => setSkipping(key === "ArrowLeft" || key === "ArrowRight")}
        onBlur={() => setSkipping(false)}
        onInput={(event) => moveThumb(event.currentTarget.valueAsNumber)}
        onChange={finishDrag}
      />
      {film.chapters.map(
        ({ start_s }, index) =>
          start_s > 0 && (
            <span key={index} class="chapter-mark" style={{ left: formatShare(start_s, film.duration_s) }} />
          ),
      )}
    </div>
  );
}
