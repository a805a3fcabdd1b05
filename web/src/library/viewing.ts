import {
  callApi,
  checkResponse,
  concatenateBytes,
  getRetryDelayMs,
  HELD_REQUEST_TIMEOUT_MS,
  PlayheadError,
  PROFILE_CHANGED,
  RETRY_DELAY_MS,
  retryRequest,
  REVOCATION_REASONS,
  sleepFor,
  SOURCE_RENDITION,
  type Bytes,
  type SeekRange,
} from "./api.js";
import type { FleetClient } from "./fleet_client.js";
import { CONNECTION_RELEASED, HeldRequests } from "./held_requests.js";
import { ResourceProgress } from "./resource_progress.js";
import { closeViewing, openViewing, type OpenReply, type OpenRequest } from "./viewing_api.js";

export type PlaybackState = "playing" | "paused" | "waiting";

export interface Playhead {
  position_s: number;
  state: PlaybackState;
  rate: number;
  rendition: string;
  needed_from_s?: number;
}

/** The progress of one response body. */
export interface Transfer {
  /** The time before the response began, which is no part of `durationS`. */
  holdS: number;
  /** The whole body's byte count, or 0 if the host has not stated it. */
  size: number;
  byteCount: number;
  durationS: number;
  isComplete: boolean;
  /** Whether the body is sent while it is encoded, so that `durationS` says nothing about the link. */
  isStreamed: boolean;
}

export interface ResourceRequest {
  /** Below the base URL. */
  path: string;
  /** The first byte that is needed. */
  offset: number;
  /** The last bytes before `offset`, if they came from a streamed response. */
  streamedChunks?: Bytes[];
  /** Whether a segment that is being encoded should arrive fragment by fragment. */
  acceptsFragments?: boolean;
}

/** Gets the next bytes of a resource, and the number of those that are still to come if the response has a length. */
export type ChunkHandler = (chunk: Bytes, remainingCount: number | undefined, isStreamed: boolean) => void;

export interface ViewingOptions {
  fleet: FleetClient;
  filmId: string;
  /** Called when a statement is sent, so a retry never states an old position. */
  getPlayhead: () => Playhead;
  /** Returns the range in which the viewing may open, or undefined to open it exactly at the playhead. */
  getStartRange: () => SeekRange | undefined;
  /** Returns whether the film's segments are still those of the first viewing. */
  isFilmUnchanged: () => Promise<boolean>;
  /** Only the first reply has the timeline. */
  onOpened: (reply: OpenReply) => void;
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
/** At most this many statements are sent within the window below, which is half of a host's limit. */
const MAX_STATEMENT_COUNT = 5;
const STATEMENT_WINDOW_MS = 100;
/** A host takes a statement that is this close to the previous one for a heartbeat. */
const HEARTBEAT_TOLERANCE_S = 1;
/** After a longer outage or sleep, the member may have watched on elsewhere. */
const MAX_UNDELIVERED_MS = 5 * 60_000;

/** The limits on an open viewing's statements and held requests pass by themselves. */
function isTransient({ code, body }: PlayheadError): boolean {
  return body.retryable || code === "limit_exceeded";
}

/** A viewing that is lost this way can be replaced. */
function isReplaceable({ code, body }: PlayheadError): boolean {
  return (
    code === "not_found" ||
    (code === "viewing_closed" && ![PROFILE_CHANGED, ...REVOCATION_REASONS].includes(body.reason ?? ""))
  );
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
  #hasTimeline = false;
  #hasPlayed = false;
  /** The latest acknowledged statement. Unlike performance.now(), the wall clock runs while the device sleeps. */
  #delivered?: { positionS: number; unixTimeMs: number };
  #pausedAtUnixMs?: number;
  #jumpCount = 0;
  #sequence = 0;
  #lastSeekAtMs = -Infinity;
  #scrubEndsAtMs = 0;
  #isStatementDue = false;
  readonly #statementTimesMs = Array<number>(MAX_STATEMENT_COUNT).fill(-Infinity);
  #delivery?: Promise<void>;
  #heartbeat?: ReturnType<typeof setTimeout>;
  readonly #requests = new Set<AbortController>();
  readonly #heldRequests = new HeldRequests();
  readonly #initSegments = new Map<string, Promise<Bytes>>();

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
    const isPaused = this.#options.getPlayhead().state === "paused";
    this.#pausedAtUnixMs = isPaused ? (this.#pausedAtUnixMs ?? Date.now()) : undefined;
    return (this.#delivery ??= this.#deliverStatements());
  }

  /** States a seek or a switch. A segment request that is still held is repeated with the new generation. */
  advanceGeneration(cause: "seek" | "switch"): void {
    const nowMs = performance.now();
    if (cause === "seek") {
      this.#scrubEndsAtMs = nowMs - this.#lastSeekAtMs < SCRUB_INTERVAL_MS ? nowMs + SCRUB_INTERVAL_MS : 0;
      this.#lastSeekAtMs = nowMs;
    }
    this.#jumpCount += 1;
    this.#pausedAtUnixMs = undefined;
    void this.statePlayhead();
  }

  /**
   * Passes a resource to `onChunk`. Every host has the same saved bytes, so a retry continues after those that have come.
   * Throws only if `signal` aborts, the viewing is closed, or an error is not retryable.
   */
  async streamResource(request: ResourceRequest, signal: AbortSignal, onChunk: ChunkHandler): Promise<void> {
    const { path, offset, streamedChunks, acceptsFragments } = request;
    const isSegment = /\/\d+\.\w+$/.test(path);
    const isVideoSegment = isSegment && path.startsWith(`${this.#options.getPlayhead().rendition}/`);
    const progress = new ResourceProgress(offset, streamedChunks);
    const throwIfAborted = (): void => [signal, this.#closing.signal].forEach((each) => each.throwIfAborted());
    for (;;) {
      // A seek's first request gets the most recently used connection, which has left TCP's slow start. `source` needs
      // that, so it does not yield to the statement. A transcode gains more from an early statement.
      if (!path.startsWith(`${SOURCE_RENDITION}/`) || performance.now() < this.#scrubEndsAtMs) {
        await this.#waitForScrubEnd();
      }
      throwIfAborted();
      const [opened, jumpCount] = [this.#opened, this.#jumpCount];
      if (!opened) {
        await (this.#delivery ?? this.statePlayhead());
        continue;
      }
      const earliestRetry = sleepFor(RETRY_DELAY_MS);
      const query = `?generation=${jumpCount + opened.generationOffset}${acceptsFragments ? "&stream=true" : ""}`;
      const url = `${opened.activeUrl}/${path}${isSegment ? query : ""}`;
      try {
        await this.#downloadBody(url, progress, signal, isVideoSegment, onChunk);
        return;
      } catch (cause) {
        throwIfAborted();
        if (cause === CONNECTION_RELEASED) {
          await this.#delivery;
          continue;
        }
        const error = PlayheadError.from(cause);
        if (error.code === "range_not_satisfiable") {
          return;
        }
        if (jumpCount === this.#jumpCount || !error.body.retryable) {
          await this.#recoverFromRefusal(opened, error, !/\.(m4s|mp4)$/.test(path));
          await earliestRetry;
        }
      }
    }
  }

  async fetchResource(path: string, signal: AbortSignal): Promise<Bytes> {
    const chunks: Bytes[] = [];
    await this.streamResource({ path, offset: 0 }, signal, (chunk) => void chunks.push(chunk));
    return concatenateBytes(chunks);
  }

  /** Each is fetched once. The result need not be awaited. */
  fetchInitSegment(rendition: string): Promise<Bytes> {
    const request =
      this.#initSegments.get(rendition) ?? this.fetchResource(`${rendition}/init.mp4`, this.#closing.signal);
    this.#initSegments.set(rendition, request);
    request.catch(() => undefined);
    return request;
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
      closeViewing([...new Set([this.#opened.activeUrl, ...this.#opened.baseUrls])]);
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

  async #downloadBody(
    url: string,
    progress: ResourceProgress,
    signal: AbortSignal,
    isMeasured: boolean,
    onChunk: ChunkHandler,
  ): Promise<void> {
    const request = new AbortController();
    const abortRequest = (): void => request.abort();
    let idleTimer = setTimeout(abortRequest, HELD_REQUEST_TIMEOUT_MS);
    signal.addEventListener("abort", abortRequest);
    this.#requests.add(request);
    try {
      const { resumeOffset } = progress;
      const headers = resumeOffset > 0 ? { Range: `bytes=${resumeOffset}-` } : undefined;
      const requestedAtMs = performance.now();
      const response = await checkResponse(
        await this.#heldRequests.trackResponse(request, fetch(url, { headers, signal: request.signal })),
      );
      const startedAtMs = performance.now();
      // A reverse proxy may ignore the range, or drop the length.
      let offset = response.status === 206 ? resumeOffset : 0;
      const length = response.headers.has("Content-Encoding") ? null : response.headers.get("Content-Length");
      const endOffset = offset + Number(length ?? Infinity);
      const [holdS, size] = [(startedAtMs - requestedAtMs) / 1000, Number(length)];
      const isStreamed = response.headers.has("Playhead-Streamed");
      const transfer: Transfer = { holdS, size, byteCount: 0, durationS: 0, isComplete: false, isStreamed };
      // A Response could collect the chunks, but Firefox then reports each aborted request as an error of the page.
      const sink = new WritableStream<Bytes>({
        write: (chunk) => {
          clearTimeout(idleTimer);
          idleTimer = setTimeout(abortRequest, HELD_REQUEST_TIMEOUT_MS);
          const newBytes = progress.addChunk(offset, chunk, isStreamed);
          offset += chunk.length;
          transfer.byteCount += chunk.length;
          transfer.durationS = (performance.now() - startedAtMs) / 1000;
          transfer.isComplete = offset >= endOffset;
          if (isMeasured) {
            this.#options.onTransfer(transfer);
          }
          if (newBytes.length > 0) {
            onChunk(newBytes, length === null ? undefined : endOffset - offset, isStreamed);
          }
        },
      });
      await response.body?.pipeTo(sink);
      progress.checkSize(offset);
    } finally {
      clearTimeout(idleTimer);
      signal.removeEventListener("abort", abortRequest);
      this.#requests.delete(request);
    }
  }

  /** Playback does not wait for subtitles and their fonts, so their refusals are not reported. */
  async #recoverFromRefusal(opened: OpenedViewing, error: PlayheadError, isSubtitle: boolean): Promise<void> {
    if (!isTransient(error) && !isReplaceable(error)) {
      throw error;
    }
    opened.restateToken = error.body.restate_token ?? opened.restateToken;
    if (!isSubtitle) {
      this.#options.onRefusal(error);
    }
    if (error.code === "viewing_closed" && this.#opened === opened) {
      // Another of its hosts may still accept statements.
      this.#releaseViewing();
    }
    await this.statePlayhead();
    if (!isTransient(error) && this.#opened === opened) {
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
        return await this.#putStatement(opened, url, STATEMENT_TIMEOUT_MS * (1 + roundCount));
      } catch (cause) {
        const error = PlayheadError.from(cause);
        if (isReplaceable(error) || error.body.should_reopen) {
          break;
        }
        if (!isTransient(error)) {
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

  /** Returns false if most of the viewing's hosts are leaving the fleet. */
  async #putStatement(opened: OpenedViewing, url: string, timeoutMs: number): Promise<boolean> {
    const delayMs = (this.#statementTimesMs.shift() ?? 0) + STATEMENT_WINDOW_MS - performance.now();
    if (delayMs > 0) {
      await sleepFor(delayMs);
    }
    this.#statementTimesMs.push(performance.now());
    this.#sequence += 1;
    const body = {
      ...this.#options.getPlayhead(),
      generation: this.#jumpCount + opened.generationOffset,
      sequence: this.#sequence,
      restate_token: opened.restateToken,
      ...(this.#hasUndeliveredPause() && {
        paused_for_s: Math.min(Math.max(Date.now() - (this.#pausedAtUnixMs ?? Infinity), 0), MAX_UNDELIVERED_MS) / 1000,
      }),
    };
    this.#hasPlayed ||= body.state !== "waiting";
    const reply = callApi<{ restate_token?: string; should_reopen?: boolean }>(`${url}/playhead`, {
      method: "PUT",
      body,
      timeoutMs,
    });
    // Browsers use HTTP/2 only with TLS.
    if (body.state === "waiting" && url.startsWith("http:")) {
      void this.#heldRequests.releaseIfLate(reply);
    }
    opened.restateToken = (await reply).restate_token;
    this.#delivered = { positionS: body.position_s, unixTimeMs: Date.now() };
    if (url !== opened.activeUrl) {
      opened.activeUrl = url;
      this.#abortRequests();
    }
    return !(await reply).should_reopen;
  }

  /** The reply that ended the previous viewing may have been lost, and with it the reason. */
  async #checkFilm(): Promise<void> {
    const { isFilmUnchanged, onRefusal } = this.#options;
    if ((await retryRequest(isFilmUnchanged, this.#closing.signal, onRefusal)) === false) {
      const message = "the film has changed since the previous viewing";
      throw new PlayheadError({ error: "viewing_closed", retryable: false, message, reason: PROFILE_CHANGED });
    }
  }

  #hasUndeliveredPause(): boolean {
    const { state, position_s } = this.#options.getPlayhead();
    return (
      state === "paused" &&
      this.#delivered !== undefined &&
      Math.abs(position_s - this.#delivered.positionS) > HEARTBEAT_TOLERANCE_S &&
      Date.now() - this.#delivered.unixTimeMs < MAX_UNDELIVERED_MS
    );
  }

  async #openViewing(): Promise<void> {
    this.#releaseViewing();
    const { fleet, filmId, getPlayhead, getStartRange, onOpened, onRefusal } = this.#options;
    let [jumpCount, state] = [0, "waiting"];
    const createRequest = (): OpenRequest => {
      const playhead = getPlayhead();
      [jumpCount, state] = [this.#jumpCount, playhead.state];
      return {
        filmId,
        positionS: playhead.position_s,
        range: getStartRange(),
        rendition: playhead.rendition,
        includesTimeline: !this.#hasTimeline,
        hasPlayed: this.#hasPlayed || undefined,
      };
    };
    const reply = await openViewing(fleet, createRequest, onRefusal, this.#closing.signal);
    if (reply && this.#hasTimeline) {
      await this.#checkFilm().catch((error: unknown) => {
        closeViewing(reply.base_urls);
        throw error;
      });
    }
    if (reply) {
      const baseUrls = reply.base_urls;
      // The fleet does not record where a viewing opens, but it records a seek to there.
      const seekCount = this.#hasUndeliveredPause() ? 1 : 0;
      this.#opened = { baseUrls, activeUrl: baseUrls[0], generationOffset: reply.generation + seekCount - jumpCount };
      this.#isStatementDue ||= state !== "waiting" || seekCount > 0;
      this.#abortRequests();
      this.#hasTimeline = true;
      onOpened(reply);
    }
  }
}
