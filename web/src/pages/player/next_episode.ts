import { useContext, useEffect, useRef } from "preact/hooks";

import { retryRequest } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import { prefetchFilm } from "../../library/viewing_api.js";
import { SessionContext } from "../shared/resource.js";
import { getItemPath, type FilmItem } from "./titles.js";
import type { PlaybackResult } from "./use_playback.js";

/** Shorter than the 60 s after which a viewing without statements expires. */
const PREFETCH_LEAD_S = 40;

async function prepareNextEpisode(
  fleet: FleetClient,
  filmId: string,
  rendition: string,
  signal: AbortSignal,
): Promise<FilmItem | undefined> {
  const episode = (await retryRequest(() => fleet.callApi<FilmItem>(getItemPath(filmId)), signal))?.next_episode;
  if (episode?.state === "ready") {
    prefetchFilm(fleet, episode, episode.position_s, rendition, signal).catch(() => undefined);
  }
  return episode ?? undefined;
}

/**
 * Calls `onNextEpisode` when an episode that has a successor ends. Shortly before, it reads that episode with the
 * member's current languages and has its start prepared.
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
      const request = prepareNextEpisode(fleet, film.film_id, status.rendition, signal).catch(() => undefined);
      const startEpisode = (): void =>
        void request.then((episode) => episode && !signal.aborted && listener.current(episode));
      playback.video.addEventListener("ended", startEpisode, { signal });
      if (playback.video.ended) {
        startEpisode();
      }
      return () => closing.abort();
    }
  }, [film.film_id, isNearEnd, savedChoiceCount]);
}
