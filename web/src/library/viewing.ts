import {
  callApi,
  checkResponse,
  getRetryDelayMs,
  HELD_REQUEST_TIMEOUT_MS,
  PlayheadError,
  PROFILE_CHANGED,
  RETRY_DELAY_MS,
  sleepFor,
  type SeekRange,
} from "./api.js";
import type { FleetClient } from "./fleet_client.js";
import { closeViewing, openViewing, type OpenRequest } from "./viewing_api.js";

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
  fleet: FleetClient;
  filmId: string;
  /** Called when a statement is sent, so a retry never states an old position. */
  getPlayhead: () => Playhead;
  /** Returns the range in which the viewing may open, or undefined to open it exactly at the playhead. */
  getStartRange: () => SeekRange | undefined;
  /** Called with the position that the proxy chose. */
  onOpened: (positionS: number) => void;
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

/** A viewing that is lost this way can be replaced, and its playlists and init segments stay valid. */
function isReplaceable({ code, body }: PlayheadError): boolean {
  return code === "not_found" || (code === "viewing_closed" && body.reason !== PROFILE_CHANGED);
}

/**
 * The client side of the viewing protocol, with no dependency on the DOM. Until close(), the latest playhead reaches
 * the proxy: through another base URL if a host fails, and through a new viewing if this one is lost.
 *
 * Only statements select the host. A failed request sends a statement, and is retried where that was acknowledged.
 */
export class Viewing {
  readonly #options: ViewingOptions;
  readonly #closing = new AbortController();
  #opened?: OpenedViewing;
  #jumpCount = 0;
  #sequence = 0;
  #lastJumpAtMs = -Infinity;
  #scrubEndsAtMs = 0;
  #isStatementDue = false;
  #delivery?: Promise<void>;
  #heartbeat?: ReturnType<typeof setTimeout>;
  readonly #requests = new Set<AbortController>();

  constructor(options: ViewingOptions) {
    this.#options = options;
  }

  get #isClosed(): boolean {
    return this.#closing.signal.aborted;
  }

  /** Resolves once the current playhead is acknowledged, or the viewing has ended. The first call opens the viewing. */
  statePlayhead(): Promise<void> {
    if (this.#isClosed) {
      return Promise.resolve();
    }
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
        await this.#recoverFromRefusal(opened, error, path.endsWith(".vtt"));
        await earliestRetry;
        if (error.code === "not_planned") {
          break;
        }
      }
    }
    return undefined;
  }

  /** Returns the base URL that acknowledged the latest statement, or undefined while no viewing is open. */
  getBaseUrl(): string | undefined {
    return this.#opened?.activeUrl;
  }

  close(): void {
    this.#closing.abort();
    clearTimeout(this.#heartbeat);
    this.#abortRequests();
    this.#releaseViewing();
  }

  #releaseViewing(): void {
    if (this.#opened) {
      closeViewing(this.#opened.activeUrl);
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
      const chunks: Uint8Array[] = [];
      // A Response could collect the chunks, but Firefox then reports each aborted request as an error of the page.
      const meter = new WritableStream<Uint8Array>({
        write: (chunk) => {
          clearTimeout(idleTimer);
          idleTimer = setTimeout(abortRequest, HELD_REQUEST_TIMEOUT_MS);
          transfer.byteCount += chunk.byteLength;
          transfer.durationS = (performance.now() - startedAtMs) / 1000;
          chunks.push(chunk);
          if (isMeasured) {
            this.#options.onTransfer(transfer);
          }
        },
      });
      await response.body?.pipeTo(meter);
      const body = new Uint8Array(transfer.byteCount);
      let offset = 0;
      for (const chunk of chunks) {
        body.set(chunk, offset);
        offset += chunk.byteLength;
      }
      return body.buffer;
    } finally {
      clearTimeout(idleTimer);
      signal.removeEventListener("abort", abortRequest);
      this.#requests.delete(request);
    }
  }

  /** Playback does not wait for subtitles, so their refusals are not reported. */
  async #recoverFromRefusal(opened: OpenedViewing, error: PlayheadError, isSubtitle: boolean): Promise<void> {
    if (!error.body.retryable && !isReplaceable(error)) {
      throw error;
    }
    opened.restateToken = error.body.restate_token ?? opened.restateToken;
    if (!isSubtitle) {
      this.#options.onRefusal(error);
    }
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
      this.#releaseViewing();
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
        if (isReplaceable(error)) {
          break;
        }
        if (!error.body.retryable) {
          throw error;
        }
        this.#options.onRefusal(error);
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
    const reply = await callApi<{ restate_token?: string }>(`${url}/playhead`, { method: "PUT", body, timeoutMs });
    opened.restateToken = reply.restate_token;
    if (url !== opened.activeUrl) {
      opened.activeUrl = url;
      this.#abortRequests();
    }
  }

  async #openViewing(): Promise<void> {
    this.#releaseViewing();
    const { fleet, filmId, getPlayhead, getStartRange, onOpened, onRefusal } = this.#options;
    let [jumpCount, state] = [0, "waiting"];
    const createRequest = (): OpenRequest => {
      const playhead = getPlayhead();
      [jumpCount, state] = [this.#jumpCount, playhead.state];
      return { filmId, positionS: playhead.position_s, range: getStartRange(), rendition: playhead.rendition };
    };
    const reply = await openViewing(fleet, createRequest, onRefusal, this.#closing.signal);
    if (reply) {
      const baseUrls = reply.base_urls;
      this.#opened = { baseUrls, activeUrl: baseUrls[0], generationOffset: reply.generation - jumpCount };
      this.#isStatementDue ||= state !== "waiting";
      this.#abortRequests();
      onOpened(reply.position_s);
    }
  }
}
