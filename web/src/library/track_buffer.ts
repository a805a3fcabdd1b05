import { concatenateBytes, type Bytes } from "./api.js";

interface Operation {
  /** The start of the segment or the range that it concerns. */
  startS: number;
  action: Bytes | ((buffer: SourceBuffer) => void);
  isTruncation: boolean;
}

/** A browser refuses an append as a whole, so a large one may never fit its quota. */
const MAX_APPEND_SIZE = 2_000_000;

/**
 * A source buffer with a queue, so that its callers never wait for it. Bytes may end anywhere in a segment: the browser
 * buffers each frame once it is complete. The browser also evicts what has been played.
 */
export class TrackBuffer {
  readonly #mediaSource: MediaSource;
  readonly #buffer: SourceBuffer;
  readonly #onIdle: () => void;
  readonly #onError: (error: unknown) => void;
  #type: string;
  #queue: Operation[] = [];
  /** The operation that is in progress while the source buffer is updating. */
  #latestOperation?: Operation;
  #isFull = false;

  constructor(mediaSource: MediaSource, type: string, onIdle: () => void, onError: (error: unknown) => void) {
    this.#mediaSource = mediaSource;
    this.#buffer = mediaSource.addSourceBuffer(type);
    this.#type = type;
    this.#onIdle = onIdle;
    this.#onError = onError;
    this.#buffer.addEventListener("updateend", () => (this.isIdle ? this.#onIdle() : this.runQueue()));
  }

  get isIdle(): boolean {
    return this.#queue.length === 0 && !this.#buffer.updating;
  }

  /** The browser has refused the next bytes. runQueue() offers them again. */
  get isFull(): boolean {
    return this.#isFull;
  }

  contains(positionS: number): boolean {
    const { buffered } = this.#buffer;
    return Array.from({ length: buffered.length }).some(
      (_, index) => buffered.start(index) <= positionS && positionS < buffered.end(index),
    );
  }

  /** Returns false while a truncation of `positionS` is pending, because `buffered` still has the old ranges. */
  hasGapAt(positionS: number): boolean {
    const { buffered, updating } = this.#buffer;
    const pendingOperations = updating ? [this.#latestOperation, ...this.#queue] : this.#queue;
    if (pendingOperations.some((operation) => operation?.isTruncation && operation.startS <= positionS)) {
      return false;
    }
    return buffered.length > 0 && positionS < buffered.start(buffered.length - 1) && !this.contains(positionS);
  }

  /** Only a ManagedMediaSource reports removals. It may evict any range at any time, and reports the caller's too. */
  addRemovalListener(listener: (startS: number, endS: number) => void): void {
    this.#buffer.addEventListener("bufferedchange", (event) => {
      const { removedRanges } = event as Event & { removedRanges: TimeRanges };
      for (let index = 0; index < removedRanges.length; index += 1) {
        listener(removedRanges.start(index), removedRanges.end(index));
      }
    });
  }

  /** `startS` is the start of the segment to which `bytes` belong. */
  append(startS: number, bytes: Bytes): void {
    this.#enqueue(startS, bytes);
  }

  /** Makes the next bytes begin the segment at `startS` of the stream that `initSegment` describes. */
  beginStream(startS: number, type: string, initSegment: Bytes): void {
    this.#enqueue(startS, (buffer) => {
      if (type !== this.#type && "changeType" in buffer) {
        buffer.changeType((this.#type = type));
      }
    });
    this.#enqueue(startS, initSegment);
  }

  /** Calls `listener` with the end of the buffer once the bytes of the segment at `startS` have been appended. */
  reportEnd(startS: number, listener: (endS: number) => void): void {
    this.#enqueue(startS, ({ buffered }) => buffered.length > 0 && listener(buffered.end(buffered.length - 1)));
  }

  /** Drops an incomplete segment's remaining bytes, and the frames from `startS` on, also those in the queue. */
  truncate(startS: number): void {
    this.#queue = this.#queue.filter((operation) => operation.startS < startS);
    const removeFrames = (buffer: SourceBuffer): void => {
      if (this.#mediaSource.readyState === "open") {
        buffer.abort();
      }
      if (buffer.buffered.length > 0 && startS < this.#mediaSource.duration) {
        buffer.remove(startS, Infinity);
      }
    };
    this.#enqueue(startS, removeFrames, { isTruncation: true });
  }

  runQueue(): void {
    const hasOperations = this.#queue.length > 0;
    try {
      while (this.#queue.length > 0 && !this.#buffer.updating && this.#mediaSource.readyState !== "closed") {
        this.#runOperation();
      }
    } catch (error) {
      this.#isFull = error instanceof DOMException && error.name === "QuotaExceededError";
      if (!this.#isFull) {
        this.#queue = [];
        this.#onError(error);
      }
    }
    if (hasOperations && this.isIdle) {
      queueMicrotask(this.#onIdle);
    }
  }

  #enqueue(startS: number, action: Operation["action"], { isTruncation = false } = {}): void {
    this.#queue.push({ startS, action, isTruncation });
    this.runQueue();
  }

  /** Consecutive chunks are appended together, because each append costs a task of the event loop. */
  #runOperation(): void {
    const { action } = (this.#latestOperation = this.#queue[0]);
    const chunks: Bytes[] = [];
    if (typeof action === "function") {
      action(this.#buffer);
    } else {
      let size = 0;
      for (const { action: chunk } of this.#queue) {
        if (typeof chunk === "function" || ((size += chunk.length) > MAX_APPEND_SIZE && chunks.length > 0)) {
          break;
        }
        chunks.push(chunk);
      }
      this.#buffer.appendBuffer(concatenateBytes(chunks));
    }
    this.#isFull = false;
    this.#queue.splice(0, Math.max(chunks.length, 1));
  }
}
