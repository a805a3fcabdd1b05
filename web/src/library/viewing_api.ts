/** The requests that viewings with statements and plain links have in common. */
import { callApi, getRetryDelayMs, PlayheadError, sleepFor } from "./api.js";
import type { SeekRange, TimelineDescription, WaitStatus } from "./api.js";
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
}

export interface OpenReply {
  generation: number;
  position_s: number;
  base_urls: string[];
  timeline?: TimelineDescription;
  is_kept?: boolean;
  /** Set for a plain link. */
  playlist_url?: string;
  /** These two are set for a link to the film's own file. */
  file_url?: string;
  subtitle_urls?: string[];
  /** Set for both kinds of link. */
  m3u_url?: string;
}

/** A later answer would cost more time than the seek point saves. */
const SEEK_POINT_TIMEOUT_MS = 700;
const STATUS_TIMEOUT_MS = 2000;

function getServerUrl(baseUrl: string): string {
  return baseUrl.slice(0, baseUrl.lastIndexOf("/v1/"));
}

async function postViewing(fleet: FleetClient, request: OpenRequest): Promise<OpenReply> {
  const { filmId, positionS, range, rendition, isOriginal, isPlain, includesTimeline } = request;
  const body = {
    film_id: filmId,
    position_s: positionS,
    min_s: range?.minS,
    max_s: range?.maxS,
    rendition,
    original: isOriginal,
    plain: isPlain,
    include_timeline: includesTimeline,
  };
  const reply = await fleet.callApi<OpenReply>("/v1/viewings", { method: "POST", body });
  fleet.addServerUrls(reply.base_urls.map(getServerUrl));
  return reply;
}

/** Retries until a viewing opens. Returns undefined if `signal` aborts, and throws errors that are not retryable. */
export async function openViewing(
  fleet: FleetClient,
  createRequest: () => OpenRequest,
  onRefusal: (error: PlayheadError) => void,
  signal: AbortSignal,
): Promise<OpenReply | undefined> {
  for (let retryCount = 0; !signal.aborted; retryCount += 1) {
    try {
      return await postViewing(fleet, createRequest());
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (!error.body.retryable) {
        throw error;
      }
      onRefusal(error);
      await sleepFor(getRetryDelayMs(retryCount));
    }
  }
  return undefined;
}

/** Also works while the page unloads. A viewing that does not get this request expires. */
export function closeViewing(baseUrl: string): void {
  fetch(baseUrl, { method: "DELETE", keepalive: true }).catch(() => undefined);
}

/** Returns undefined if the host does not answer. */
export function fetchWaitStatus(baseUrl: string): Promise<WaitStatus | undefined> {
  return callApi<WaitStatus>(`${baseUrl}/status`, { timeoutMs: STATUS_TIMEOUT_MS }).catch(() => undefined);
}

/** Unlike the wait status, the answer depends on no other host. */
export function isHostAnswering(baseUrl: string): Promise<boolean> {
  return callApi(`${getServerUrl(baseUrl)}/healthz`, { timeoutMs: STATUS_TIMEOUT_MS }).then(
    () => true,
    () => false,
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
