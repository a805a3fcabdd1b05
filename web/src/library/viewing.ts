import {
  checkResponse,
  HELD_REQUEST_TIMEOUT_MS,
  PlayheadError,
  requestJson,
  resolveToken,
  sleepFor,
  type TokenSource,
  type WaitStatus,
} from "./api.js";

export type PlaybackState = "playing" | "paused" | "waiting";

export interface Playhead {
  position_s: number;
  state: PlaybackState;
  rate: number;
  rendition: string;
  needed_from_s?: number;
}

/** The progress of one response body. The time for which the request was held is not part of it. */
export interface Transfer {
  byteCount: number;
  durationS: number;
}

export interface ViewingOptions {
  serverUrl: string;
  token: TokenSource;
  filmId: string;
  /** Called when a statement is sent, so a retry never states an old position. */
  getPlayhead: () => Playhead;
  /** Called for each chunk of a video segment, with one object for all chunks of a response. */
  onTransfer: (transfer: Transfer) => void;
  /** Called for each error that will be retried. */
  onRefusal: (error: PlayheadError) => void;
  /** Called when a statement or an attempt to open gets an error that no retry can resolve. */
  onFailure: (error: PlayheadError) => void;
}

interface OpenedViewing {
  baseUrls: string[];
  /** The base URL that acknowledged the latest statement. */
  activeUrl: string;
  /** The generation minus the number of seeks and switches, which also counts those of earlier viewings. */
  generationOffset: number;
  restateToken?: string;
}

const HEARTBEAT_INTERVAL_MS = 5000;
/** A held request cannot tell a hung host from a slow swarm, so a waiting viewer checks its host more often. */
const WAITING_HEARTBEAT_INTERVAL_MS = 1000;
const STATEMENT_TIMEOUT_MS = 2000;
/** Seeks that follow each other within this time are scrubbing, of which only the first and the last are stated. */
const SCRUB_INTERVAL_MS = 150;
/** A majority of the viewing's hosts counts as lost when no statement has been acknowledged for this time. */
const REOPEN_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 250;
const MAX_RETRY_DELAY_MS = 4000;

const CLOSED_CODES = ["viewing_closed", "not_found"];

/** Exponential backoff with jitter, so the viewers of a failed host do not retry in step. */
function getRetryDelayMs(retryCount: number): number {
  return Math.min(RETRY_DELAY_MS * 2 ** retryCount, MAX_RETRY_DELAY_MS) * (0.5 + Math.random() / 2);
}

/**
 * The client side of the viewing protocol, with no dependency on the DOM. Until close(), the latest playhead reaches
 * the proxy: through another base URL if a host fails, and through a new viewing if this one is lost.
 *
 * Only statements select the host. A failed request sends a statement, and is retried where that was acknowledged.
 */
export class Viewing {
  readonly #options: ViewingOptions;
  readonly #serverUrls: Set<string>;
  #opened?: OpenedViewing;
  #jumpCount = 0;
  #sequence = 0;
  #lastJumpAtMs = -Infinity;
  #scrubEndsAtMs = 0;
  #isStatementDue = false;
  #isClosed = false;
  #delivery?: Promise<void>;
  #heartbeat?: ReturnType<typeof setTimeout>;
  readonly #requests = new Set<AbortController>();

  constructor(options: ViewingOptions) {
    this.#options = options;
    this.#serverUrls = new Set([options.serverUrl]);
  }

  /** Resolves once the current playhead is acknowledged, or the viewing has ended. The first call opens the viewing. */
  statePlayhead(): Promise<void> {
    this.#isStatementDue = true;
    return (this.#delivery ??= this.#deliverStatements());
  }

  /** States a seek or a switch. Segment requests in progress resolve as superseded. */
  advanceGeneration(): void {
    const nowMs = performance.now();
    if (nowMs - this.#lastJumpAtMs < SCRUB_INTERVAL_MS) {
      this.#scrubEndsAtMs = nowMs + SCRUB_INTERVAL_MS;
    }
    this.#lastJumpAtMs = nowMs;
    this.#jumpCount += 1;
    this.#abortRequests();
    void this.statePlayhead();
  }

  /**
   * Returns the resource at `path` below the base URL, after any number of retries. Returns undefined if the request
   * is aborted, or is for a segment that the playhead no longer needs. Throws only errors that are not retryable.
   */
  async fetchResource(path: string, signal: AbortSignal): Promise<ArrayBuffer | undefined> {
    const jumpCount = this.#jumpCount;
    const isSegment = /\/\d+\.\w+$/.test(path);
    const isSuperseded = (): boolean =>
      signal.aborted || this.#isClosed || (isSegment && jumpCount !== this.#jumpCount);
    await this.#waitForScrubEnd();
    while (!isSuperseded()) {
      const opened = this.#opened;
      if (!opened) {
        await (this.#delivery ?? this.statePlayhead());
        continue;
      }
      const earliestRetry = sleepFor(RETRY_DELAY_MS);
      const query = isSegment ? `?generation=${jumpCount + opened.generationOffset}` : "";
      const isVideoSegment = isSegment && path.startsWith(`${this.#options.getPlayhead().rendition}/`);
      try {
        return await this.#downloadBody(`${opened.activeUrl}/${path}${query}`, signal, isVideoSegment);
      } catch (cause) {
        if (isSuperseded()) {
          break;
        }
        const error = PlayheadError.from(cause);
        await this.#recoverFromRefusal(opened, error);
        await earliestRetry;
        if (error.code === "not_planned") {
          break;
        }
      }
    }
    return undefined;
  }

  /** Returns undefined if no viewing is open or its host does not answer. */
  async fetchWaitStatus(): Promise<WaitStatus | undefined> {
    const request = { timeoutMs: STATEMENT_TIMEOUT_MS };
    return this.#opened && requestJson<WaitStatus>(`${this.#opened.activeUrl}/status`, request).catch(() => undefined);
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#heartbeat);
    this.#abortRequests();
    this.releaseViewing();
  }

  /** Frees the viewing's encoders, even while the page unloads. The next statement opens a new viewing. */
  releaseViewing(): void {
    if (this.#opened) {
      // A viewing that does not get this request expires.
      fetch(this.#opened.activeUrl, { method: "DELETE", keepalive: true }).catch(() => undefined);
      this.#opened = undefined;
    }
  }

  #abortRequests(): void {
    for (const request of this.#requests) {
      request.abort();
    }
  }

  async #waitForScrubEnd(): Promise<void> {
    while (performance.now() < this.#scrubEndsAtMs) {
      await sleepFor(this.#scrubEndsAtMs - performance.now());
    }
  }

  async #downloadBody(url: string, signal: AbortSignal, isMeasured: boolean): Promise<ArrayBuffer> {
    const request = new AbortController();
    const abortRequest = (): void => request.abort();
    let idleTimer = setTimeout(abortRequest, HELD_REQUEST_TIMEOUT_MS);
    signal.addEventListener("abort", abortRequest);
    this.#requests.add(request);
    try {
      const response = await checkResponse(await fetch(url, { signal: request.signal }));
      const startedAtMs = performance.now();
      const transfer: Transfer = { byteCount: 0, durationS: 0 };
      const meter = new TransformStream<Uint8Array, Uint8Array>({
        transform: (chunk, output) => {
          clearTimeout(idleTimer);
          idleTimer = setTimeout(abortRequest, HELD_REQUEST_TIMEOUT_MS);
          transfer.byteCount += chunk.byteLength;
          transfer.durationS = (performance.now() - startedAtMs) / 1000;
          output.enqueue(chunk);
          if (isMeasured) {
            this.#options.onTransfer(transfer);
          }
        },
      });
      return await new Response(response.body?.pipeThrough(meter)).arrayBuffer();
    } finally {
      clearTimeout(idleTimer);
      signal.removeEventListener("abort", abortRequest);
      this.#requests.delete(request);
    }
  }

  async #recoverFromRefusal(opened: OpenedViewing, error: PlayheadError): Promise<void> {
    if (!error.body.retryable && !CLOSED_CODES.includes(error.code)) {
      throw error;
    }
    opened.restateToken = error.body.restate_token ?? opened.restateToken;
    this.#options.onRefusal(error);
    await this.statePlayhead();
    if (!error.body.retryable && this.#opened === opened) {
      throw error;
    }
  }

  async #deliverStatements(): Promise<void> {
    clearTimeout(this.#heartbeat);
    do {
      await this.#waitForScrubEnd();
      this.#isStatementDue = false;
      try {
        if (!this.#opened || !(await this.#sendStatement(this.#opened))) {
          await this.#openViewing();
        }
      } catch (error) {
        this.close();
        this.#options.onFailure(PlayheadError.from(error));
      }
    } while (this.#hasStatementToSend());
    this.#delivery = undefined;
    if (this.#isClosed) {
      this.releaseViewing();
    } else {
      const isWaiting = this.#options.getPlayhead().state === "waiting";
      const intervalMs = isWaiting ? WAITING_HEARTBEAT_INTERVAL_MS : HEARTBEAT_INTERVAL_MS;
      this.#heartbeat = setTimeout(() => void this.statePlayhead(), intervalMs);
    }
  }

  #hasStatementToSend(): boolean {
    return this.#isStatementDue && !this.#isClosed;
  }

  /** Tries the base URLs in turn. Returns false if the viewing is closed or has lost its majority. */
  async #sendStatement(opened: OpenedViewing): Promise<boolean> {
    const { baseUrls } = opened;
    const deadlineMs = performance.now() + REOPEN_TIMEOUT_MS;
    let url = opened.activeUrl;
    for (let failureCount = 0; !this.#isClosed; failureCount += 1) {
      const roundCount = Math.floor(failureCount / baseUrls.length);
      if (roundCount > 1) {
        if (performance.now() > deadlineMs) {
          break;
        }
        await sleepFor(getRetryDelayMs(roundCount - 2));
      }
      try {
        await this.#putStatement(opened, url, STATEMENT_TIMEOUT_MS * (1 + roundCount));
        return true;
      } catch (cause) {
        const error = PlayheadError.from(cause);
        if (CLOSED_CODES.includes(error.code)) {
          break;
        }
        this.#reportRefusal(error);
        opened.restateToken = error.body.restate_token ?? opened.restateToken;
        if (error.code !== "restate_required") {
          url = baseUrls[(baseUrls.indexOf(url) + 1) % baseUrls.length];
        }
      }
    }
    return false;
  }

  async #putStatement(opened: OpenedViewing, url: string, timeoutMs: number): Promise<void> {
    this.#sequence += 1;
    const body = {
      ...this.#options.getPlayhead(),
      generation: this.#jumpCount + opened.generationOffset,
      sequence: this.#sequence,
      restate_token: opened.restateToken,
    };
    const reply = await requestJson<{ restate_token?: string }>(`${url}/playhead`, { method: "PUT", body, timeoutMs });
    opened.restateToken = reply.restate_token;
    if (url !== opened.activeUrl) {
      opened.activeUrl = url;
      this.#abortRequests();
    }
  }

  /** Tries every host seen so far, because the one that served the page may be among those lost. */
  async #openViewing(): Promise<void> {
    this.releaseViewing();
    for (let failureCount = 0; !this.#isClosed; failureCount += 1) {
      try {
        await this.#postViewing([...this.#serverUrls][failureCount % this.#serverUrls.size]);
        return;
      } catch (error) {
        this.#reportRefusal(PlayheadError.from(error));
        await sleepFor(getRetryDelayMs(Math.floor(failureCount / this.#serverUrls.size)));
      }
    }
  }

  async #postViewing(serverUrl: string): Promise<void> {
    const token = await resolveToken(this.#options.token);
    const jumpCount = this.#jumpCount;
    const { position_s, rendition, state } = this.#options.getPlayhead();
    const reply = await requestJson<{ generation: number; base_urls: string[] }>(`${serverUrl}/v1/viewings`, {
      method: "POST",
      body: { film_id: this.#options.filmId, position_s, rendition },
      token,
    });
    const baseUrls = reply.base_urls;
    this.#opened = { baseUrls, activeUrl: baseUrls[0], generationOffset: reply.generation - jumpCount };
    for (const url of baseUrls) {
      this.#serverUrls.add(url.slice(0, url.lastIndexOf("/v1/")));
    }
    this.#isStatementDue ||= state !== "waiting";
    this.#abortRequests();
  }

  /** Throws `error` if it is not retryable. */
  #reportRefusal(error: PlayheadError): void {
    if (!error.body.retryable) {
      throw error;
    }
    this.#options.onRefusal(error);
  }
}
