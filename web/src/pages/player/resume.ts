import type { ReadyFilm } from "../../library/index.js";

/** A position this close to either end of the film is not resumed. */
const MARGIN_S = 5;

function getStorageKey(film: ReadyFilm): string {
  return `playhead.v1.position.${film.film_id}`;
}

export function loadResumePosition(film: ReadyFilm): number {
  const positionS = Number(localStorage.getItem(getStorageKey(film)));
  return positionS > MARGIN_S && positionS < film.duration_s - MARGIN_S ? positionS : 0;
}

export function saveResumePosition(film: ReadyFilm, positionS: number): void {
  localStorage.setItem(getStorageKey(film), String(positionS));
}
