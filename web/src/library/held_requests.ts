/** A statement without a reply after this time may be waiting for a connection. */
const CONNECTION_TIMEOUT_MS = 500;
/** A request without a response after this time is held by its host, unless the link is slow. */
const MIN_HOLD_MS = 1000;
/** A repeated request needs two round trips, and the measured one lacks CONNECTION_TIMEOUT_MS. */
const ROUND_TRIP_FACTOR = 4;

/** The abort reason of a request that has released its connection, and should be repeated. */
export const CONNECTION_RELEASED = "connection_released";

/**
 * A viewing's requests that have no response yet. Without HTTP/2, all tabs of a browser share six connections to a
 * host, and held requests can occupy them all. A statement that is queued too reveals that.
 */
export class HeldRequests {
  readonly #startTimesMs = new Map<AbortController, number>();
  /** How long the latest statement took after a release. On a slow link, this keeps requests from being aborted forever. */
  #roundTripMs = 0;

  trackResponse(request: AbortController, response: Promise<Response>): Promise<Response> {
    this.#startTimesMs.set(request, performance.now());
    return response.finally(() => this.#startTimesMs.delete(request));
  }

  /** Aborts the held requests if `statement` is late. Their connections go to the requests that are queued. */
  async releaseIfLate(statement: Promise<unknown>): Promise<void> {
    let releaseTimeMs: number | undefined;
    const timer = setTimeout(() => {
      const nowMs = performance.now();
      for (const [request, startTimeMs] of this.#startTimesMs) {
        if (nowMs - startTimeMs >= MIN_HOLD_MS + ROUND_TRIP_FACTOR * this.#roundTripMs) {
          releaseTimeMs = nowMs;
          request.abort(CONNECTION_RELEASED);
        }
      }
    }, CONNECTION_TIMEOUT_MS);
    await statement.catch(() => undefined);
    clearTimeout(timer);
    this.#roundTripMs = releaseTimeMs === undefined ? this.#roundTripMs : performance.now() - releaseTimeMs;
  }
}
