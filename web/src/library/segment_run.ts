import type { Bytes } from "./api.js";
import type { Timeline } from "./timeline.js";

/** Frames this close to the playhead may be in the decoder already, and replacing them freezes the picture. */
const DECODER_LEAD_S = 0.4;
/** A takeover before the end of the buffer leaves at least this much of it, in which the new rendition can start. */
const MIN_KEPT_BUFFER_S = 8;
/** Less than one frame, and more than a container's rounding of timestamps. */
const BOUNDARY_TOLERANCE_S = 0.005;

/** Where the picture is. `rate` is 0 while it stands still. */
export interface Position {
  positionS: number;
  rate: number;
}

/**
 * The consecutive segments in one source buffer, and the byte at which appending continues. A segment that does not
 * start at a seek point decodes only if it is appended right after its predecessor, so a buffer holds a single run.
 * This class does no I/O.
 */
export class SegmentRun {
  /** The bytes of the segment at `endIndex` that have been appended. */
  byteCount = 0;
  /** The last of those, if they came from a streamed response. */
  streamedChunks: Bytes[] = [];
  readonly #timeline: Timeline;
  readonly #firstIndex: number;
  /** The rendition of each segment from `#firstIndex` up to and including `endIndex`. */
  readonly #renditions: string[];
  /** The segments whose frames were all in the buffer before the next segment was appended. */
  readonly #selfContainedIndexes = new Set<number>();

  /** Begins a run that shows `positionS`. */
  constructor(timeline: Timeline, rendition: string, positionS: number) {
    this.#timeline = timeline;
    this.#firstIndex = timeline.findPreviousStart(rendition, timeline.findIndex(positionS));
    this.#renditions = [rendition];
  }

  /** The first segment that is not complete. */
  get endIndex(): number {
    return this.#firstIndex + this.#renditions.length - 1;
  }

  /** The rendition in which the run continues. */
  get rendition(): string {
    return this.#renditions[this.#renditions.length - 1];
  }

  get isComplete(): boolean {
    return this.endIndex >= this.#timeline.segmentCount;
  }

  /** Whether any byte of the film's last segment has been appended. */
  get hasLastSegment(): boolean {
    return this.endIndex + Math.sign(this.byteCount) >= this.#timeline.segmentCount;
  }

  completeSegment(): void {
    this.#renditions.push(this.rendition);
    this.byteCount = 0;
    this.streamedChunks = [];
  }

  /** Call it with the end of the buffer just after the segment at `index` has been appended. */
  recordBufferedEnd(index: number, endS: number): void {
    if (endS > this.#timeline.getStartS(index + 1) - BOUNDARY_TOLERANCE_S) {
      this.#selfContainedIndexes.add(index);
    }
  }

  /** Drops the segments from `index` on, and continues there in `rendition`. */
  replaceFrom(index: number, rendition: string): void {
    this.#renditions.splice(index - this.#firstIndex, Infinity, rendition);
    this.byteCount = 0;
    this.streamedChunks = [];
  }

  getRenditionAt(positionS: number): string | undefined {
    const offset = this.#timeline.findIndex(positionS) - this.#firstIndex;
    return offset < 0 ? undefined : this.#renditions.at(offset);
  }

  /** Returns whether every segment that `positionS` needs has been appended. */
  hasPassed(positionS: number): boolean {
    return this.getRenditionAt(positionS) !== undefined && this.#timeline.findIndex(positionS) < this.endIndex;
  }

  /** Returns whether the run has yet to reach `positionS`, and does so no later than a new run of its rendition. */
  isApproaching(positionS: number): boolean {
    const index = this.#timeline.findIndex(positionS);
    const startIndex = this.#timeline.findPreviousStart(this.rendition, index);
    return this.#firstIndex <= startIndex && startIndex <= this.endIndex && this.endIndex <= index;
  }

  /**
   * Returns the first segment from `minIndex` on at which `rendition` can take over without a freeze, and if the run has
   * one, without a lost frame.
   */
  findFirstTakeover(rendition: string, position: Position, minIndex = 0): number | undefined {
    const indexes = this.#listTakeovers(rendition, position).filter((index) => index >= minIndex);
    return indexes.find((index) => this.#keepsEarlierFrames(index)) ?? indexes.at(0);
  }

  /** Returns the takeover that keeps the most of the buffer, or if enough is left, the last that loses no frame. */
  findLastTakeover(rendition: string, position: Position): number | undefined {
    const indexes = this.#listTakeovers(rendition, position).reverse();
    const isTimely = (index: number): boolean =>
      this.#timeline.getStartS(index) >= position.positionS + MIN_KEPT_BUFFER_S * position.rate;
    return indexes.find((index) => isTimely(index) && this.#keepsEarlierFrames(index)) ?? indexes.at(0);
  }

  /** Returns the first takeover that replaces a segment of another rendition. */
  findReplacement(rendition: string, position: Position): number | undefined {
    let index = this.findFirstTakeover(rendition, position);
    while (index !== undefined && this.#renditions[index - this.#firstIndex] === rendition) {
      index = this.findFirstTakeover(rendition, position, index + 1);
    }
    return index;
  }

  #listTakeovers(rendition: string, { positionS, rate }: Position): number[] {
    const unreadIndex = this.#timeline.findIndex(positionS + DECODER_LEAD_S * rate) + 1;
    const safeIndex = this.byteCount === 0 ? Math.min(unreadIndex, this.endIndex) : unreadIndex;
    const firstIndex = Math.max(safeIndex, this.#firstIndex);
    const length = Math.min(this.endIndex + 1, this.#timeline.segmentCount) - firstIndex;
    return Array.from({ length }, (_, offset) => firstIndex + offset).filter((index) =>
      this.#timeline.canStartAt(rendition, index),
    );
  }

  /** Between seek points, a segment of `source` can have B-frames that are shown before its start. */
  #keepsEarlierFrames(index: number): boolean {
    return (
      index === this.#firstIndex ||
      this.#timeline.canStartAt(this.#renditions[index - 1 - this.#firstIndex], index) ||
      this.#selfContainedIndexes.has(index - 1)
    );
  }
}
