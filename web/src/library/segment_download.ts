import { concatenateBytes, PlayheadError, SOURCE_RENDITION, type Bytes } from "./api.js";
import { BOX_HEADER_SIZE, readBoxType } from "./mp4_fragment.js";
import type { ResourceRequest, Viewing } from "./viewing.js";

/** A `skip` box in place of `free` marks a seek point whose first frame is no random access point. */
function checkSourceSegment(firstBytes: Bytes): void {
  if (readBoxType(firstBytes) === "skip") {
    throw PlayheadError.createFatal("source_damaged", "a browser cannot decode this keyframe interval of the source");
  }
}

export interface SegmentRequest extends Omit<ResourceRequest, "path"> {
  rendition: string;
  index: number;
  /** Stands in for the length of a response that states none. */
  expectedSize: number;
}

/** One segment while it arrives. A transcode or audio segment that cannot be made completes as damaged. */
export class SegmentDownload {
  /** The bytes that have arrived, and that the consumer has not removed. */
  readonly chunks: Bytes[] = [];
  /** The number of bytes still to come, or Infinity before the response. */
  remainingCount = Infinity;
  /** The first fragments of such a segment may have arrived. */
  isDamaged = false;
  /** Whether the rest of the segment depends on its encoder. */
  isBeingEncoded = false;
  readonly #signal: AbortSignal;
  readonly #completion: Promise<true>;
  #onChunk?: (isComplete: false) => void;

  constructor(viewing: Viewing, request: SegmentRequest, signal: AbortSignal) {
    this.#signal = signal;
    this.#completion = this.#receiveChunks(viewing, request);
    // waitUntil() reports the error, if the segment is still needed by then.
    this.#completion.catch(() => undefined);
  }

  /** Calls `isDone` after each chunk, until it returns true or the segment is complete. One call at a time may wait. */
  async waitUntil(isDone: () => boolean): Promise<void> {
    for (let isComplete = false; ;) {
      this.#signal.throwIfAborted();
      if (isDone() || isComplete) {
        return;
      }
      isComplete = await Promise.race([new Promise<false>((resolve) => (this.#onChunk = resolve)), this.#completion]);
    }
  }

  async #receiveChunks(viewing: Viewing, request: SegmentRequest): Promise<true> {
    const { rendition, index, offset } = request;
    let expectedCount = request.expectedSize - offset;
    let header: Bytes | undefined = rendition === SOURCE_RENDITION && offset === 0 ? new Uint8Array() : undefined;
    try {
      await viewing.streamResource(
        { ...request, path: `${rendition}/${index}.m4s` },
        this.#signal,
        (chunk, remainingCount, isStreamed) => {
          if (header) {
            chunk = header = concatenateBytes([header, chunk]);
            if (header.length < BOX_HEADER_SIZE) {
              return;
            }
            checkSourceSegment(header);
            header = undefined;
          }
          this.chunks.push(chunk);
          expectedCount -= chunk.length;
          this.remainingCount = remainingCount ?? expectedCount;
          this.isBeingEncoded = isStreamed;
          this.#onChunk?.(false);
        },
      );
    } catch (error) {
      if (PlayheadError.from(error).code !== "source_damaged" || rendition === SOURCE_RENDITION) {
        throw error;
      }
      this.isDamaged = true;
    }
    this.isBeingEncoded = false;
    return true;
  }
}
