import { concatenateBytes, PlayheadError, type Bytes } from "./api.js";

/** The code of the error after which the bytes that a consumer has received must be discarded. */
export const SEGMENT_MISMATCH = "segment_mismatch";

/**
 * Joins the responses to one resource. Only the regular end of a streamed response proves that its bytes are those of
 * the saved segment. After any other end they are requested again and compared, so two encodings are never joined.
 */
export class ResourceProgress {
  /** The number of bytes that the consumer has. */
  #byteCount: number;
  /** The last of those, if they came from a streamed response. */
  #streamedChunks: Bytes[];

  constructor(byteCount: number, streamedChunks: Bytes[] = []) {
    this.#byteCount = byteCount;
    this.#streamedChunks = [...streamedChunks];
  }

  /** The first byte to request. */
  get resumeOffset(): number {
    return this.#streamedChunks.reduce((offset, { length }) => offset - length, this.#byteCount);
  }

  /** Returns the new bytes of `chunk`, which begins at `offset`. Throws SEGMENT_MISMATCH if a repeated byte differs. */
  addChunk(offset: number, chunk: Bytes, isStreamed: boolean): Bytes {
    const repeatedBytes = chunk.subarray(0, this.#byteCount - offset);
    const newBytes = chunk.subarray(repeatedBytes.length);
    if (repeatedBytes.length > 0 && this.#streamedChunks.length > 0) {
      this.#compareBytes(offset, repeatedBytes, isStreamed);
    }
    this.#byteCount += newBytes.length;
    if (isStreamed) {
      this.#streamedChunks.push(newBytes);
    }
    return newBytes;
  }

  /** Call it when a response has ended regularly at `size`. Throws SEGMENT_MISMATCH if the consumer has more bytes. */
  checkSize(size: number): void {
    if (size < this.#byteCount) {
      const message = `the segment has ${size} bytes, but ${this.#byteCount} have been received`;
      throw PlayheadError.createFatal(SEGMENT_MISMATCH, message);
    }
  }

  /** The bytes that a saved segment confirms are not compared again. */
  #compareBytes(offset: number, bytes: Bytes, isStreamed: boolean): void {
    const streamedBytes = concatenateBytes(this.#streamedChunks);
    const startIndex = offset - this.resumeOffset;
    const index = bytes.findIndex((byte, each) => startIndex + each >= 0 && byte !== streamedBytes[startIndex + each]);
    if (index >= 0) {
      throw PlayheadError.createFatal(SEGMENT_MISMATCH, `byte ${offset + index} differs from the streamed one`);
    }
    this.#streamedChunks = [streamedBytes.subarray(isStreamed ? 0 : Math.max(startIndex + bytes.length, 0))];
  }
}
