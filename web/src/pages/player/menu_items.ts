import type { Chapter, Track } from "../../library/index.js";
import { formatBitRate, formatTime } from "../shared/format.js";
import type { Playback } from "./actions.js";
import type { MenuItem } from "./menu.js";
import { nameRendition } from "./messages.js";

export function findChapter({ status }: Playback): Chapter | undefined {
  // The video element rounds the position after a seek to a chapter.
  return status.film.chapters.filter(({ start_s }) => start_s <= status.positionS + 0.01).at(-1);
}

export function listChapterItems(playback: Playback): MenuItem[] {
  const current = findChapter(playback);
  return playback.status.film.chapters.map((chapter, index) => ({
    label: chapter.title || `Chapter ${index + 1}`,
    // The timeline begins at the first frame, which moves a chapter at 1:00 a few milliseconds back.
    detail: formatTime(Math.round(chapter.start_s)),
    isSelected: chapter === current,
    onSelect: () => playback.player.seek(chapter.start_s),
  }));
}

export function listTrackItems({ player, status }: Playback, kind: Track["kind"]): MenuItem[] {
  const items = status.tracks
    .filter((track) => track.kind === kind)
    .map(({ id, label }) => ({
      label,
      isSelected: id === status.audioTrack || id === status.subtitleTrack,
      onSelect: () => (kind === "audio" ? player.selectAudioTrack(id) : player.selectSubtitleTrack(id)),
    }));
  const offItem = {
    label: "Off",
    isSelected: !status.subtitleTrack,
    onSelect: () => player.selectSubtitleTrack(undefined),
  };
  return kind === "audio" ? items : [offItem, ...items];
}

export function listQualityItems({ player, status }: Playback): MenuItem[] {
  const createItem = (quality: string, label: string, detail?: string): MenuItem => ({
    label,
    detail,
    isSelected: quality === status.quality,
    onSelect: () => player.selectQuality(quality),
  });
  return [
    createItem("auto", "Auto"),
    ...status.renditions.map(({ id, bits_per_second }) => {
      const isUnavailable = id === status.quality && id !== status.rendition && status.state !== "paused";
      return createItem(id, nameRendition(id), isUnavailable ? "As soon as possible" : formatBitRate(bits_per_second));
    }),
  ];
}
