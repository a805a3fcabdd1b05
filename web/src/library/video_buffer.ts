import type { Timeline } from "./timeline.js";

/** Frames this close to the playhead may be in the decoder already, and removing them freezes the picture. */
const DECODER_LEAD_S = 1;
/** Frame reordering and the audio's frame size move the end of the buffer this far from a segment boundary. */
const BOUNDARY_TOLERANCE_S = 0.25;

export interface BufferView {
  positionS: number;
  /** The end of the buffered range at `positionS`, or `positionS` if that is not buffered. */
  bufferedEndS: number;
  /** 0 while the picture stands still. */
  rate: number;
}

/** Records which rendition each buffered video segment has, and decides where loading continues. It does no I/O. */
export class VideoBuffer {
  readonly timeline: Timeline;
  readonly #renditions = new Map<number, string>();
  /** A segment that does not start at a seek point decodes only if it is appended right after its predecessor. */
  #lastAppendedIndex?: number;

  constructor(timeline: Timeline) {
    this.timeline = timeline;
  }

  recordAppend(rendition: string, index: number): void {
    this.#renditions.set(index, rendition);
    this.#lastAppendedIndex = index;
  }

  recordDiscontinuity(): void {
    this.#lastAppendedIndex = undefined;
  }

  getRenditionAt(positionS: number): string | undefined {
    return this.#renditions.get(this.timeline.findIndex(positionS));
  }

  /** Returns the first segment that can be replaced without a freeze. */
  findReplaceableIndex({ positionS, rate }: BufferView): number {
    return this.timeline.findIndex(positionS + DECODER_LEAD_S * rate) + 1;
  }

  /** Returns the first segment from the playhead on that is not buffered. */
  findEndIndex({ positionS, bufferedEndS }: BufferView): number {
    return this.timeline.findIndex(bufferedEndS > positionS ? bufferedEndS + BOUNDARY_TOLERANCE_S : positionS);
  }

  /** Returns the first segment at which `rendition` can replace buffered video that has another one. */
  findReplacementIndex(rendition: string, view: BufferView, minIndex: number): number | undefined {
    const { timeline } = this;
    const endIndex = this.findEndIndex(view);
    const firstIndex = timeline.findNextStart(rendition, Math.max(minIndex, this.findReplaceableIndex(view)));
    for (let index = firstIndex; index < endIndex; index += 1) {
      if (this.#renditions.get(index) !== rendition) {
        return timeline.findPreviousStart(rendition, index);
      }
    }
    return undefined;
  }

  /** Returns the segment at which `rendition` takes over, or undefined while every choice would freeze the picture. */
  findTakeoverIndex(rendition: string, view: BufferView, replacesBuffer: boolean): number | undefined {
    const replaceableIndex = this.findReplaceableIndex(view);
    // The first segment needs time to arrive, so a replacement leaves one more segment.
    const replacementIndex = replacesBuffer
      ? this.findReplacementIndex(rendition, view, replaceableIndex + 1)
      : undefined;
    if (replacementIndex !== undefined) {
      return replacementIndex;
    }
    const endIndex = this.findEndIndex(view);
    const startIndex = this.findContinuationIndex(rendition, endIndex);
    if (startIndex >= endIndex || startIndex >= replaceableIndex) {
      return startIndex;
    }
    return view.rate === 0 ? endIndex : undefined;
  }

  /** Returns the segment of `rendition` to append next, so that the one at `neededIndex` decodes. */
  findContinuationIndex(rendition: string, neededIndex: number): number {
    const startIndex = this.timeline.findPreviousStart(rendition, neededIndex);
    const lastIndex = this.#lastAppendedIndex ?? -1;
    // With frame reordering, the last frames of a segment's interval may arrive in the next segment.
    const isContinuous =
      this.#renditions.get(lastIndex) === rendition && startIndex <= lastIndex && lastIndex <= neededIndex;
    return isContinuous ? lastIndex + 1 : startIndex;
  }

  /** Returns whether appending the segment at `index` would replace frames that the decoder has read. */
  isInDecoder(index: number, view: BufferView): boolean {
    return (
      view.bufferedEndS > view.positionS && index < Math.min(this.findReplaceableIndex(view), this.findEndIndex(view))
    );
  }
}
