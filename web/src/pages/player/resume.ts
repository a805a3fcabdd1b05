import type { PlayerStatus, ReadyFilm, TrackSelection } from "../../library/index.js";
import { getMemberName } from "../shared/sign_in.js";

/** A position this close to either end of the film is not resumed. */
const MARGIN_S = 5;

type ItemName = "position" | "tracks";

function getStorageKey(token: string, name: ItemName, film: ReadyFilm): string {
  return `playhead.v2.${name}.${film.film_id}.${getMemberName(token)}`;
}

/** Version 1 named no member, so its item goes to the first member who reads it. */
function loadItem(token: string, name: ItemName, film: ReadyFilm): string | null {
  const [key, oldKey] = [getStorageKey(token, name, film), `playhead.v1.${name}.${film.film_id}`];
  const oldValue = localStorage.getItem(oldKey);
  if (oldValue !== null) {
    localStorage.setItem(key, oldValue);
    localStorage.removeItem(oldKey);
  }
  return localStorage.getItem(key);
}

export function loadResumePosition(token: string, film: ReadyFilm): number {
  const positionS = Number(loadItem(token, "position", film));
  return positionS > MARGIN_S && positionS < film.duration_s - MARGIN_S ? positionS : 0;
}

export function loadTrackSelection(token: string, film: ReadyFilm): TrackSelection | undefined {
  const text = loadItem(token, "tracks", film);
  // JSON omits the subtitle track if it is off.
  return text === null ? undefined : { subtitleTrack: undefined, ...(JSON.parse(text) as TrackSelection) };
}

/** Saves only what has changed since `previous`, so that a paused tab never overwrites another's progress. */
export function saveProgress(
  token: string,
  previous: PlayerStatus,
  { film, positionS, audioTrack, subtitleTrack }: PlayerStatus,
): void {
  if (Math.floor(positionS) !== Math.floor(previous.positionS)) {
    localStorage.setItem(getStorageKey(token, "position", film), String(Math.floor(positionS)));
  }
  if (audioTrack !== previous.audioTrack || subtitleTrack !== previous.subtitleTrack) {
    localStorage.setItem(getStorageKey(token, "tracks", film), JSON.stringify({ audioTrack, subtitleTrack }));
  }
}
