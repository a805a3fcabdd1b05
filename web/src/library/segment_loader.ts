import { concatenateBytes, PlayheadError, sleepFor, SOURCE_RENDITION, type Bytes } from "./api.js";
import { SegmentRun, type Position } from "./segment_run.js";
import type { Timeline } from "./timeline.js";
import type { TrackBuffer } from "./track_buffer.js";
import type { Viewing } from "./viewing.js";

/** A replacement is appended once it lasts this many times as long as its latest segment took to arrive. */
const REPLACEMENT_SAFETY_FACTOR = 1.5;
const REFUSAL_REMINDER_MS = 5000;

export interface LoaderOwner {
  getPosition: () => Position;
  getMimeType: (rendition: string) => string;
  /** Returns whether the segment at `index` should be requested now. */
  isNeeded: (index: number) => boolean;
  /** Returns how many bytes of a segment arrive within `durationS`. */
  estimateByteCount: (durationS: number) => number;
  /** Called when a segment has been appended, or a takeover has been given up. */
  onProgress: () => void;
  /** Called when `source` cannot be shown at the segment that is needed next. Loading waits for another rendition. */
  onSourceRefused: () => void;
  onFailure: (error: PlayheadError) => void;
}

/** A `skip` box in place of `free` marks a seek point whose first frame is no random access point. */
function checkSourceSegment(firstBytes: Bytes): void {
  if (new TextDecoder().decode(firstBytes.subarray(4, 8)) === "skip") {
    throw PlayheadError.createFatal("source_damaged", "a browser cannot decode this keyframe interval of the source");
  }
}

/**
 * Loads the segments of the video or of the audio into its buffer. Each is requested once per run, and an interrupted
 * one continues at its next byte, so no state can make the loader fetch the same bytes again and again.
 */
export class SegmentLoader {
  run: SegmentRun;
  /** Set from a switch until its first segments are in the buffer. */
  takeover?: { rendition: string; index: number };
  readonly #timeline: Timeline;
  readonly #viewing: Viewing;
  readonly #buffer: TrackBuffer;
  readonly #owner: LoaderOwner;
  /** The rendition whose init segment the buffer has read since it was last truncated. */
  #streamRendition?: string;
  /** The latest segment was damaged. */
  #isAfterGap = false;
  #loading = new AbortController();
  #wakeUp?: () => void;

  constructor(timeline: Timeline, viewing: Viewing, buffer: TrackBuffer, rendition: string, owner: LoaderOwner) {
    this.#timeline = timeline;
    this.#viewing = viewing;
    this.#buffer = buffer;
    this.#owner = owner;
    this.run = new SegmentRun(timeline, rendition, owner.getPosition().positionS);
    void this.#loadSegments();
  }

  /** The rendition that is being requested. */
  get rendition(): string {
    return this.takeover?.rendition ?? this.run.rendition;
  }

  /** Returns whether `positionS` can be played without a new run. */
  reaches(positionS: number): boolean {
    const isBuffered = this.run.getRenditionAt(positionS) !== undefined && this.#buffer.contains(positionS);
    return isBuffered || this.run.isApproaching(positionS);
  }

  /** Returns whether the media from `startS` to `endS` has been appended, and some after any gap in it. */
  hasLoaded(startS: number, endS: number): boolean {
    return this.run.hasPassed(startS) && this.run.hasPassed(endS) && (!this.#isAfterGap || this.run.isComplete);
  }

  /** Empties the buffer, and loads `rendition` for the playhead. */
  restart(rendition: string): void {
    this.run = new SegmentRun(this.#timeline, rendition, this.#owner.getPosition().positionS);
    this.#truncateBuffer(0);
    this.switchRendition(undefined);
  }

  /** The buffer stays as it is until the new segments have arrived. undefined continues the run. */
  switchRendition(takeover: SegmentLoader["takeover"]): void {
    this.takeover = takeover;
    void this.#loadSegments();
  }

  /** Call it when the result of `isNeeded` or the playhead may have changed. */
  update(): void {
    this.#buffer.runQueue();
    this.#wakeUp?.();
    const { takeover } = this;
    if (takeover && this.#findTakeoverIndex(takeover) === undefined) {
      this.switchRendition(undefined);
      this.#owner.onProgress();
    }
  }

  stop(): void {
    this.#loading.abort();
  }

  async #loadSegments(): Promise<void> {
    this.#loading.abort();
    const { signal } = (this.#loading = new AbortController());
    try {
      // The caller states the seek or the switch first, so that the requests carry its generation.
      await Promise.resolve();
      if (this.takeover) {
        await this.#takeOver(this.takeover, signal);
      }
      while (!this.run.isComplete) {
        while (this.#buffer.isFull || !this.#owner.isNeeded(this.run.endIndex)) {
          await new Promise<void>((resolve) => (signal.aborted ? undefined : (this.#wakeUp = resolve)));
        }
        await this.#appendNextSegment(signal);
        this.#owner.onProgress();
      }
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (!signal.aborted && error.code === "source_damaged" && this.rendition === SOURCE_RENDITION) {
        this.#owner.onSourceRefused();
        // If no switch has followed, the owner is told again.
        void sleepFor(REFUSAL_REMINDER_MS).then(() => (signal.aborted ? undefined : this.#loadSegments()));
      } else if (!signal.aborted) {
        this.#owner.onFailure(error);
      }
    }
  }

  /** Frames are appended while the rest arrives, unless they would be played before that. */
  async #appendNextSegment(signal: AbortSignal): Promise<void> {
    const { run } = this;
    const { rendition, endIndex } = run;
    const durationS = this.#timeline.getDurationS(endIndex);
    const initSegment = this.#viewing.fetchInitSegment(rendition);
    const chunks: Bytes[] = [];
    await this.#downloadSegment(rendition, endIndex, run.byteCount, signal, async (chunk, remainingCount) => {
      chunks.push(chunk);
      if (remainingCount <= this.#owner.estimateByteCount(durationS)) {
        this.#beginStream(rendition, await initSegment, signal);
        chunks.splice(0).forEach((bytes) => this.#appendBytes(bytes));
      }
    });
    // A browser shows nothing until each track has its init segment, also if that track's first segment is damaged.
    this.#beginStream(rendition, await initSegment, signal);
    this.#isAfterGap = run.byteCount === 0;
    run.completeSegment();
  }

  /** Fetches whole segments until they can replace the old ones without a stall, while the old ones play. */
  async #takeOver(takeover: NonNullable<SegmentLoader["takeover"]>, signal: AbortSignal): Promise<void> {
    const { rendition } = takeover;
    const initRequest = this.#viewing.fetchInitSegment(rendition);
    let initSegment: Bytes = new Uint8Array();
    const segments = new Map<number, Bytes[]>();
    let fetchDurationS = 0;
    for (;;) {
      signal.throwIfAborted();
      const firstIndex = this.#findTakeoverIndex(takeover);
      if (firstIndex === undefined) {
        break;
      }
      let endIndex = firstIndex;
      while (segments.has(endIndex)) {
        endIndex += 1;
      }
      const { positionS, rate } = this.#owner.getPosition();
      const endS = this.#timeline.getStartS(endIndex);
      const isSafe = endS - positionS >= REPLACEMENT_SAFETY_FACTOR * fetchDurationS * rate;
      if (endIndex > firstIndex && (isSafe || endIndex >= this.run.endIndex)) {
        // The frames before endS are overwritten instead, so a decoder that has read some of them can finish.
        this.#truncateBuffer(endS);
        this.#beginStream(rendition, initSegment, signal);
        this.run.replaceFrom(firstIndex, rendition);
        for (let index = firstIndex; index < endIndex; index += 1) {
          segments.get(index)?.forEach((bytes) => this.#appendBytes(bytes));
          this.run.completeSegment();
        }
        break;
      }
      const [chunks, startedAtMs] = [[] as Bytes[], performance.now()];
      await this.#downloadSegment(rendition, endIndex, 0, signal, (chunk) => void chunks.push(chunk));
      segments.set(endIndex, chunks);
      initSegment = await initRequest;
      fetchDurationS = (performance.now() - startedAtMs) / 1000;
    }
    this.takeover = undefined;
    this.#owner.onProgress();
  }

  #findTakeoverIndex({ rendition, index }: NonNullable<SegmentLoader["takeover"]>): number | undefined {
    return this.run.findFirstTakeover(rendition, this.#owner.getPosition(), index);
  }

  /** A segment that cannot be made has no bytes, and leaves a gap in the buffer. */
  async #downloadSegment(
    rendition: string,
    index: number,
    offset: number,
    signal: AbortSignal,
    onChunk: (chunk: Bytes, remainingCount: number) => Promise<void> | void,
  ): Promise<void> {
    let header: Bytes | undefined = rendition === SOURCE_RENDITION && offset === 0 ? new Uint8Array() : undefined;
    try {
      await this.#viewing.streamResource(`${rendition}/${index}.m4s`, offset, signal, (chunk, remainingCount) => {
        if (header) {
          chunk = header = concatenateBytes([header, chunk]);
          if (header.length < 8) {
            return;
          }
          checkSourceSegment(header);
          header = undefined;
        }
        return onChunk(chunk, remainingCount);
      });
    } catch (error) {
      if (PlayheadError.from(error).code !== "source_damaged" || rendition === SOURCE_RENDITION) {
        throw error;
      }
    }
    signal.throwIfAborted();
  }

  #truncateBuffer(startS: number): void {
    this.#buffer.truncate(startS);
    this.#streamRendition = undefined;
  }

  #beginStream(rendition: string, initSegment: Bytes, signal: AbortSignal): void {
    signal.throwIfAborted();
    if (rendition !== this.#streamRendition) {
      this.#streamRendition = rendition;
      this.#buffer.beginStream(this.#owner.getMimeType(rendition), initSegment);
    }
  }

  #appendBytes(bytes: Bytes): void {
    this.run.byteCount += bytes.length;
    this.#buffer.append(bytes);
  }
}
