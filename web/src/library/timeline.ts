import { SOURCE_RENDITION } from "./api.js";

export interface TimelineSegment {
  startS: number;
  isSeekPoint: boolean;
}

/** Playlists and browsers round times. The proxy plans nothing before a position, so doubt selects the later segment. */
const POSITION_TOLERANCE_S = 1e-3;

/** The segments that all renditions of a film share. Their durations differ. */
export class Timeline {
  readonly #segments: TimelineSegment[];
  readonly #durationS: number;

  constructor(segments: TimelineSegment[], durationS: number) {
    this.#segments = segments;
    this.#durationS = durationS;
  }

  /** Returns the film's end for an index after the last. */
  getStartS(index: number): number {
    return this.#segments.at(index)?.startS ?? this.#durationS;
  }

  /** Returns the index of the segment that contains `positionS`, or the segment count from the film's end on. */
  findIndex(positionS: number): number {
    let [low, high] = [0, this.#segments.length];
    while (low < high) {
      const middle = Math.ceil((low + high) / 2);
      [low, high] = this.getStartS(middle) <= positionS + POSITION_TOLERANCE_S ? [middle, high] : [low, middle - 1];
    }
    return low;
  }

  /** Returns the last index up to `index` at which a decoder can start on `rendition`. */
  findPreviousStart(rendition: string, index: number): number {
    while (!this.#canStartAt(rendition, index)) {
      index -= 1;
    }
    return index;
  }

  /** Returns the first index from `index` on at which a decoder can start on `rendition`, or the segment count. */
  findNextStart(rendition: string, index: number): number {
    while (!this.#canStartAt(rendition, index)) {
      index += 1;
    }
    return index;
  }

  #canStartAt(rendition: string, index: number): boolean {
    return rendition !== SOURCE_RENDITION || index === 0 || (this.#segments.at(index)?.isSeekPoint ?? true);
  }
}
