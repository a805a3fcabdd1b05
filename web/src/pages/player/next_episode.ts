import { useContext, useEffect, useRef } from "preact/hooks";

import { retryRequest } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import { prefetchFilm } from "../../library/viewing_api.js";
import { SessionContext } from "../shared/resource.js";
import { getItemPath, type FilmItem } from "./titles.js";
import type { PlaybackResult } from "./use_playback.js";

/** Shorter than the 60 s after which a viewing without statements expires. */
const PREFETCH_LEAD_S = 40;

async function fetchNextEpisode(
  fleet: FleetClient,
  filmId: string,
  signal: AbortSignal,
): Promise<FilmItem | undefined> {
  return (await retryRequest(() => fleet.callApi<FilmItem>(getItemPath(filmId)), signal))?.next_episode ?? undefined;
}

async function prepareNextEpisode(
  fleet: FleetClient,
  filmId: string,
  rendition: string,
  signal: AbortSignal,
): Promise<void> {
  const episode = await fetchNextEpisode(fleet, filmId, signal);
  if (episode?.state === "ready") {
    await prefetchFilm(fleet, episode, episode.position_s, rendition, signal);
  }
}

/**
 * Calls `onNextEpisode` when an episode that has a successor ends. Shortly before, it has the successor's start
 * prepared. It reads the successor again at the end, because the library may have changed meanwhile.
 */
export function useNextEpisode(
  film: FilmItem,
  { playback, savedChoiceCount }: PlaybackResult,
  onNextEpisode: (episode: FilmItem) => void,
): void {
  const { fleet } = useContext(SessionContext);
  const status = film.series_id && playback?.status.film.film_id === film.film_id ? playback.status : undefined;
  const isNearEnd = status !== undefined && status.positionS > status.film.duration_s - PREFETCH_LEAD_S;
  const listener = useRef(onNextEpisode);
  listener.current = onNextEpisode;
  useEffect(() => {
    if (isNearEnd && playback) {
      const closing = new AbortController();
      const { signal } = closing;
      prepareNextEpisode(fleet, film.film_id, status.rendition, signal).catch(() => undefined);
      const startEpisode = (): void =>
        void fetchNextEpisode(fleet, film.film_id, signal).then(
          (episode) => episode && !signal.aborted && listener.current(episode),
          () => undefined,
        );
      playback.video.addEventListener("ended", startEpisode, { signal });
      if (playback.video.ended) {
        startEpisode();
      }
      return () => closing.abort();
    }
  }, [film.film_id, isNearEnd, savedChoiceCount]);
}
