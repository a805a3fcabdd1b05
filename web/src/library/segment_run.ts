import type { Timeline } from "./timeline.js";

/** Frames this close to the playhead may be in the decoder already, and replacing them freezes the picture. */
const DECODER_LEAD_S = 0.4;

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
  readonly #timeline: Timeline;
  readonly #firstIndex: number;
  /** The rendition of each segment from `#firstIndex` up to and including `endIndex`. */
  readonly #renditions: string[];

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

  completeSegment(): void {
    this.#renditions.push(this.rendition);
    this.byteCount = 0;
  }

  /** Drops the segments from `index` on, and continues there in `rendition`. */
  replaceFrom(index: number, rendition: string): void {
    this.#renditions.splice(index - this.#firstIndex, Infinity, rendition);
    this.byteCount = 0;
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

  /** Returns the first segment from `minIndex` on at which `rendition` can take over without a freeze. */
  findFirstTakeover(rendition: string, { positionS, rate }: Position, minIndex = 0): number | undefined {
    const unreadIndex = this.#timeline.findIndex(positionS + DECODER_LEAD_S * rate) + 1;
    const safeIndex = this.byteCount === 0 ? Math.min(unreadIndex, this.endIndex) : unreadIndex;
    const index = this.#timeline.findNextStart(rendition, Math.max(minIndex, safeIndex, this.#firstIndex));
    return index <= this.endIndex && index < this.#timeline.segmentCount ? index : undefined;
  }

  /** Returns the takeover that keeps the most of the buffer. */
  findLastTakeover(rendition: string, position: Position): number | undefined {
    return this.findFirstTakeover(rendition, position, this.#timeline.findPreviousStart(rendition, this.endIndex));
  }

  /** Returns the first takeover that replaces a segment of another rendition. */
  findReplacement(rendition: string, position: Position): number | undefined {
    let index = this.findFirstTakeover(rendition, position);
    while (index !== undefined && this.#renditions[index - this.#firstIndex] === rendition) {
      index = this.findFirstTakeover(rendition, position, index + 1);
    }
    return index;
  }
}
