import {
  AudioLines,
  Captions,
  List,
  Maximize,
  Pause,
  Play,
  RotateCcw,
  RotateCw,
  Volume2,
  VolumeX,
  type LucideIcon,
} from "lucide-preact";
import type { JSX } from "preact";

import type { Chapter, Track } from "../../library/index.js";
import { formatShare, formatTime } from "../shared/format.js";
import { Menu, type MenuItem } from "./menu.js";
import { seekBy, SKIP_S, toggleFullscreen, toggleMute, togglePlayback, type Playback } from "./shortcuts.js";

const LANGUAGE_NAMES = new Intl.DisplayNames("en", { type: "language" });

function findChapter({ film, status }: Playback): Chapter | undefined {
  // The video element rounds the position after a seek to a chapter.
  return film.chapters.filter(({ start_s }) => start_s <= status.positionS + 0.01).at(-1);
}

function listChapterItems(playback: Playback): MenuItem[] {
  const current = findChapter(playback);
  return playback.film.chapters.map((chapter, index) => ({
    label: chapter.title || `Chapter ${index + 1}`,
    detail: formatTime(chapter.start_s),
    isSelected: chapter === current,
    onSelect: () => playback.player.seek(chapter.start_s),
  }));
}

function listTrackItems({ film, player, status }: Playback, kind: Track["kind"]): MenuItem[] {
  return film.tracks
    .filter((track) => track.kind === kind)
    .map(({ id, name, language }, index) => {
      const languageName = /^(?!und)[a-z]{2,3}$/.test(language) ? LANGUAGE_NAMES.of(language) : undefined;
      const label = name || (languageName ?? `Track ${index + 1}`);
      return {
        label,
        detail: label === languageName ? undefined : languageName,
        isSelected: id === status.audioTrack || id === status.subtitleTrack,
        onSelect: () => (kind === "audio" ? player.selectAudioTrack(id) : player.selectSubtitleTrack(id)),
      };
    });
}

function listSubtitleItems(playback: Playback): MenuItem[] {
  const { player, status } = playback;
  return [
    { label: "Off", isSelected: !status.subtitleTrack, onSelect: () => player.selectSubtitleTrack(undefined) },
    ...listTrackItems(playback, "subtitles"),
  ];
}

function listQualityItems({ film, player, status }: Playback): MenuItem[] {
  const createItem = (quality: string, label: string, detail?: string): MenuItem => ({
    label,
    detail,
    isSelected: quality === status.quality,
    onSelect: () => player.selectQuality(quality),
  });
  return [
    createItem("auto", "Auto"),
    ...film.renditions.map(({ id, bits_per_second }) => createItem(id, id, `${bits_per_second / 1e6} Mbit/s`)),
  ];
}

function IconButton(props: { label: string; icon: LucideIcon; class?: string; onClick: () => void }): JSX.Element {
  return (
    <button class={`quiet ${props.class ?? ""}`} title={props.label} aria-label={props.label} onClick={props.onClick}>
      <props.icon size={20} />
    </button>
  );
}

function SeekBar({ playback: { film, player, status } }: { playback: Playback }): JSX.Element {
  return (
    <div class="seek-bar">
      <input
        type="range"
        aria-label="Position"
        aria-valuetext={`${formatTime(status.positionS)} of ${formatTime(film.duration_s)}`}
        max={film.duration_s}
        step="any"
        value={status.positionS}
        style={{
          "--value": formatShare(status.positionS, film.duration_s),
          "--buffered": formatShare(status.bufferedEndS, film.duration_s),
        }}
        onInput={(event) => player.seek(event.currentTarget.valueAsNumber)}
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

export function Controls({ playback }: { playback: Playback }): JSX.Element {
  const { film, status, video } = playback;
  return (
    <div class="controls">
      <SeekBar playback={playback} />
      <div class="control-row">
        <IconButton
          label={video.paused ? "Play" : "Pause"}
          icon={video.paused ? Play : Pause}
          onClick={() => togglePlayback(playback)}
        />
        <IconButton
          label={`Back ${SKIP_S} seconds`}
          icon={RotateCcw}
          class="wide-only"
          onClick={() => seekBy(playback, -SKIP_S)}
        />
        <IconButton
          label={`Forward ${SKIP_S} seconds`}
          icon={RotateCw}
          class="wide-only"
          onClick={() => seekBy(playback, SKIP_S)}
        />
        <VolumeControl playback={playback} />
        <span class="time">
          {formatTime(status.positionS)} / {formatTime(film.duration_s)}
          <bdi class="wide-only">{findChapter(playback)?.title}</bdi>
        </span>
        <Menu label="Chapters" items={listChapterItems(playback)}>
          <List size={20} />
        </Menu>
        <Menu label="Audio" items={listTrackItems(playback, "audio")}>
          <AudioLines size={20} />
        </Menu>
        <Menu label="Subtitles" items={listSubtitleItems(playback)}>
          <Captions size={20} />
        </Menu>
        <Menu label="Quality" items={listQualityItems(playback)}>
          <span class="rendition">{status.rendition}</span>
        </Menu>
        {document.fullscreenEnabled && (
          <IconButton label="Full screen" icon={Maximize} onClick={() => toggleFullscreen(playback)} />
        )}
      </div>
    </div>
  );
}
