import {
  Airplay,
  AudioLines,
  Captions,
  List,
  Maximize,
  Pause,
  PictureInPicture2,
  Play,
  RotateCcw,
  RotateCw,
  Volume2,
  VolumeX,
  type LucideIcon,
} from "lucide-preact";
import type { JSX } from "preact";
import { useRef, useState } from "preact/hooks";

import { formatShare, formatTime } from "../shared/format.js";
import { useWindowEvent } from "../shared/hooks.js";
import {
  seekBy,
  seekNear,
  SKIP_S,
  startAirPlay,
  toggleFullscreen,
  toggleMute,
  togglePictureInPicture,
  togglePlayback,
  type Playback,
} from "./actions.js";
import { Menu } from "./menu.js";
import { findChapter, listChapterItems, listQualityItems, listTrackItems } from "./menu_items.js";
import { nameRendition } from "./messages.js";
import "./controls.css";

function IconButton(props: { label: string; icon: LucideIcon; class?: string; onClick: () => void }): JSX.Element {
  return (
    <button class={`quiet ${props.class ?? ""}`} title={props.label} aria-label={props.label} onClick={props.onClick}>
      <props.icon size={20} />
    </button>
  );
}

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
function SeekBar({ playback, dragPositionS, onDrag }: SeekBarProps): JSX.Element {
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
  return (
    <div class="seek-bar">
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
        onPointerMove={() => (isPressing.current = false)}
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

function TransportButtons({ playback }: { playback: Playback }): JSX.Element {
  const { paused } = playback.video;
  return (
    <div class="transport">
      <IconButton label={`Back ${SKIP_S} seconds`} icon={RotateCcw} onClick={() => seekBy(playback, -SKIP_S)} />
      <IconButton
        label={paused ? "Play" : "Pause"}
        icon={paused ? Play : Pause}
        onClick={() => togglePlayback(playback)}
      />
      <IconButton label={`Forward ${SKIP_S} seconds`} icon={RotateCw} onClick={() => seekBy(playback, SKIP_S)} />
    </div>
  );
}

function VolumeControl({ playback }: { playback: Playback }): JSX.Element {
  const { video } = playback;
  const volume = video.muted ? 0 : video.volume;
  return (
    <>
      <IconButton
        label={video.muted ? "Unmute" : "Mute"}
        icon={volume > 0 ? Volume2 : VolumeX}
        class="wide-only"
        onClick={() => toggleMute(playback)}
      />
      <input
        type="range"
        class="volume wide-only"
        aria-label="Volume"
        max={1}
        step={0.05}
        value={volume}
        style={{ "--value": formatShare(volume, 1) }}
        onInput={(event) => Object.assign(video, { muted: false, volume: event.currentTarget.valueAsNumber })}
      />
    </>
  );
}

function ScreenButtons({ playback }: { playback: Playback }): JSX.Element {
  const { video } = playback;
  return (
    <div class="screen-buttons">
      {video.webkitShowPlaybackTargetPicker && (
        <IconButton label="AirPlay" icon={Airplay} onClick={() => startAirPlay(playback)} />
      )}
      {document.pictureInPictureEnabled && (
        <IconButton
          label="Picture in picture"
          icon={PictureInPicture2}
          onClick={() => togglePictureInPicture(playback)}
        />
      )}
      {(document.fullscreenEnabled || video.webkitEnterFullscreen) && (
        <IconButton label="Full screen" icon={Maximize} onClick={() => toggleFullscreen(playback)} />
      )}
    </div>
  );
}

/** A control that kept the focus after a click would take Space and the arrow keys from the shortcuts. */
function releaseFocus({ detail }: MouseEvent): void {
  const focused = document.activeElement;
  if (detail > 0 && focused instanceof HTMLElement && !focused.closest("[role=menu]")) {
    focused.blur();
  }
}

export function Controls({ playback }: { playback: Playback }): JSX.Element {
  const { status } = playback;
  const [dragPositionS, setDragPositionS] = useState<number>();
  return (
    <div class={dragPositionS === undefined ? "controls" : "controls dragging"} onClick={releaseFocus}>
      <SeekBar playback={playback} dragPositionS={dragPositionS} onDrag={setDragPositionS} />
      <div class="control-row">
        <TransportButtons playback={playback} />
        <VolumeControl playback={playback} />
        <span class="time">
          {formatTime(dragPositionS ?? status.positionS)} / {formatTime(status.film.duration_s)}
          <bdi class="wide-only">{findChapter(playback)?.title}</bdi>
        </span>
        <Menu label="Chapters" items={listChapterItems(playback)}>
          <List size={20} />
        </Menu>
        <Menu label="Audio" items={listTrackItems(playback, "audio")}>
          <AudioLines size={20} />
        </Menu>
        <Menu label="Subtitles" items={listTrackItems(playback, "subtitles")}>
          <Captions size={20} />
        </Menu>
        <Menu label="Quality" items={listQualityItems(playback)}>
          <span class="rendition">{nameRendition(status.displayedRendition)}</span>
        </Menu>
        <ScreenButtons playback={playback} />
      </div>
    </div>
  );
}
