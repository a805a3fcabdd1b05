import type { PlayerStatus, ReadyFilm, TrackSelection } from "../../library/index.js";

/** A position this close to either end of the film is not resumed. */
const MARGIN_S = 5;

function getStorageKey(name: "position" | "tracks", film: ReadyFilm): string {
  return `playhead.v1.${name}.${film.film_id}`;
}

export function loadResumePosition(film: ReadyFilm): number {
  const positionS = Number(localStorage.getItem(getStorageKey("position", film)));
  return positionS > MARGIN_S && positionS < film.duration_s - MARGIN_S ? positionS : 0;
}

export function loadTrackSelection(film: ReadyFilm): TrackSelection | undefined {
  const text = localStorage.getItem(getStorageKey("tracks", film));
  return text === null ? undefined : (JSON.parse(text) as TrackSelection);
}

/** Saves only what has changed since `previous`, so that a paused tab never overwrites another's progress. */
export function saveProgress(
  previous: PlayerStatus,
  { film, positionS, audioTrack, subtitleTrack }: PlayerStatus,
): void {
  if (Math.floor(positionS) !== Math.floor(previous.positionS)) {
    localStorage.setItem(getStorageKey("position", film), String(Math.floor(positionS)));
  }
  if (audioTrack !== previous.audioTrack || subtitleTrack !== previous.subtitleTrack) {
    localStorage.setItem(getStorageKey("tracks", film), JSON.stringify({ audioTrack, subtitleTrack }));
  }
}
