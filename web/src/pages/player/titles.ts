/** The entries of the member's listings. */
import type { Film } from "../../library/index.js";

/** A film or an episode, with the member's progress. */
export type FilmItem = Film & {
  kind: "film";
  year?: number | null;
  synopsis?: string | null;
  /** Its resolution, HDR format and sound. */
  release?: { label: string };
  series_id?: string | null;
  season?: number | null;
  episode?: number | null;
  position_s: number;
  is_watched: boolean;
  audio_track?: string | null;
  /** A track's id, or "off". */
  subtitle_track?: string | null;
  /** These are only in the reply for one film. */
  is_progress_known?: boolean;
  next_episode?: FilmItem | null;
};

export interface SeriesItem {
  kind: "series";
  series_id: string;
  title: string;
  poster_film_id: string;
  episode_count: number;
  watched_count: number;
}

export interface Listing<Item = FilmItem | SeriesItem> {
  items: Item[];
  total_count: number;
}

export function getItemPath(filmId: string): string {
  return `/v1/me/films/${encodeURIComponent(filmId)}`;
}
