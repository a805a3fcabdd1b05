/** The requests that viewings with statements and plain links have in common. */
import { callApi, PlayheadError, retryRequest, REVOCATION_REASONS, sleepFor } from "./api.js";
import type { ReadyFilm, SeekRange, TimelineDescription, WaitStatus } from "./api.js";
import type { FleetClient } from "./fleet_client.js";

export interface OpenRequest {
  filmId: string;
  positionS: number;
  range?: SeekRange;
  rendition?: string;
  /** Asks for a link to the film's own file. */
  isOriginal?: boolean;
  isPlain?: boolean;
  includesTimeline?: boolean;
  /** Set for a viewing that replaces one that has played. */
  hasPlayed?: boolean;
}

export interface OpenReply {
  generation: number;
  position_s: number;
  base_urls: string[];
  timeline?: TimelineDescription;
  is_kept?: boolean;
  /** Set for a plain link. */
  playlist_url?: string;
  /** These three are set for a link to the film's own file. */
  file_url?: string;
  subtitle_urls?: string[];
  file_tracks?: string[];
  /** Set for both kinds of link. */
  m3u_url?: string;
}

/** A later answer would cost more time than the seek point saves. */
const SEEK_POINT_TIMEOUT_MS = 700;
const STATUS_TIMEOUT_MS = 2000;
const CLOSE_TIMEOUT_MS = 2000;

export function getServerUrl(baseUrl: string): string {
  return baseUrl.slice(0, baseUrl.lastIndexOf("/v1/"));
}

async function postViewing(fleet: FleetClient, request: OpenRequest): Promise<OpenReply> {
  const { filmId, positionS, range, rendition, isOriginal, isPlain, includesTimeline, hasPlayed } = request;
  const body = {
    film_id: filmId,
    position_s: positionS,
    min_s: range?.minS,
    max_s: range?.maxS,
    rendition,
    original: isOriginal,
    plain: isPlain,
    include_timeline: includesTimeline,
    has_played: hasPlayed,
  };
  const reply = await fleet.callApi<OpenReply>("/v1/viewings", { method: "POST", body });
  fleet.addServerUrls(reply.base_urls.map(getServerUrl));
  return reply;
}

/** Retries until a viewing opens. Returns undefined if `signal` aborts, and throws errors that are not retryable. */
export function openViewing(
  fleet: FleetClient,
  createRequest: () => OpenRequest,
  onRefusal: (error: PlayheadError) => void,
  signal: AbortSignal,
): Promise<OpenReply | undefined> {
  return retryRequest(() => postViewing(fleet, createRequest()), signal, onRefusal);
}

/** Has spare capacity prepare a film from `positionS` on, as for a paused viewer, until `signal` aborts. */
export async function prefetchFilm(
  fleet: FleetClient,
  film: ReadyFilm,
  positionS: number,
  preferredRendition: string,
  signal: AbortSignal,
): Promise<void> {
  const { id: rendition } = film.renditions.find(({ id }) => id === preferredRendition) ?? film.renditions[0];
  const { base_urls, generation } = await postViewing(fleet, { filmId: film.film_id, positionS, rendition });
  if (signal.aborted) {
    closeViewing(base_urls);
    return;
  }
  signal.addEventListener("abort", () => closeViewing(base_urls));
  const body = { generation, sequence: 1, position_s: positionS, state: "paused", rate: 1, rendition };
  await callApi(`${base_urls[0]}/playhead`, { method: "PUT", body });
}

/**
 * Tries `baseUrls` in turn; the first also while the page unloads. A request that times out is not aborted, because its
 * host may be the only one. A viewing that does not get this request expires.
 */
export function closeViewing(baseUrls: string[]): void {
  // Chromium 79 rejects a DELETE with keepalive.
  void closeAtAnyHost(baseUrls, true).then((isClosed) => isClosed || closeAtAnyHost(baseUrls, false));
}

async function closeAtAnyHost(baseUrls: string[], keepalive: boolean): Promise<boolean> {
  for (const url of baseUrls) {
    const isAnswered = fetch(url, { method: "DELETE", keepalive }).then(
      ({ status }) => status < 500,
      () => false,
    );
    if (await Promise.race([isAnswered, sleepFor(CLOSE_TIMEOUT_MS)])) {
      return true;
    }
  }
  return false;
}

/** Returns undefined if the host does not answer. */
export function fetchWaitStatus(baseUrl: string): Promise<WaitStatus | undefined> {
  return callApi<WaitStatus>(`${baseUrl}/status`, { timeoutMs: STATUS_TIMEOUT_MS }).catch(() => undefined);
}

/** Returns the host's refusal if an operator, the member or the stream limit has ended the viewing or link. */
export function fetchRevocation(baseUrl: string): Promise<PlayheadError | undefined> {
  return callApi(`${baseUrl}/status`, { timeoutMs: STATUS_TIMEOUT_MS }).then(
    () => undefined,
    (cause: unknown) => {
      const error = PlayheadError.from(cause);
      return REVOCATION_REASONS.includes(error.body.reason ?? "") ? error : undefined;
    },
  );
}

/** Returns the cheapest start in `range`, or `positionS` if the host does not answer. */
export function fetchSeekPoint(
  baseUrl: string,
  rendition: string,
  positionS: number,
  { minS, maxS }: SeekRange,
): Promise<number> {
  const url = `${baseUrl}/seek-point?rendition=${rendition}&position_s=${positionS}&min_s=${minS}&max_s=${maxS}`;
  return callApi<{ position_s: number }>(url, { timeoutMs: SEEK_POINT_TIMEOUT_MS }).then(
    (reply) => reply.position_s,
    () => positionS,
  );
}
