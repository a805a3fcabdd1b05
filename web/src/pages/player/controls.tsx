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
import { useState } from "preact/hooks";

import { formatShare, formatTime } from "../shared/format.js";
import {
  seekBy,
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
import { SeekBar } from "./seek_bar.js";
import "./controls.css";

function IconButton(props: { label: string; icon: LucideIcon; class?: string; onClick: () => void }): JSX.Element {
  return (
    <button class={`quiet ${props.class ?? ""}`} title={props.label} aria-label={props.label} onClick={props.onClick}>
      <props.icon size={20} />
    </button>
  );
}

function TransportButtons({ playback }: { playback: Playback }): JSX.Element {
  const { paused } = playback.video;
  return (
    <div class="transport">
      <IconButton
        label={`Back ${SKIP_S} seconds`}
        icon={RotateCcw}
        class="skip"
        onClick={() => seekBy(playback, -SKIP_S)}
      />
      <IconButton
        label={paused ? "Play" : "Pause"}
        icon={paused ? Play : Pause}
        onClick={() => togglePlayback(playback)}
      />
      <IconButton
        label={`Forward ${SKIP_S} seconds`}
        icon={RotateCw}
        class="skip"
        onClick={() => seekBy(playback, SKIP_S)}
      />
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
        class="volume wide-only lrud-ignore"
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
      <div class="control-row lrud-container">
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
