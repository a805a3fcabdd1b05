import type { Bytes } from "./api.js";
import { encodeFragment, readTimescale } from "./mp4_fragment.js";

const FRAME_SAMPLE_COUNT = 1024;
/** Frames of AAC-LC without spectral data, in hexadecimal, by channel count. */
const SILENT_FRAMES: Record<number, string> = {
  1: "01182007",
  2: "211004608c1c",
  6: "011820010880230460231004608c0c230000e0",
};

/** Returns a silent segment of AAC with `initSegment` and `channelCount`, for the video segment from `startS` to `endS`. */
export function createSilentSegment(startS: number, endS: number, initSegment: Bytes, channelCount: number): Bytes {
  // The timescale of an audio rendition is its sample rate.
  const sampleRate = readTimescale(initSegment);
  const data = Uint8Array.from(SILENT_FRAMES[channelCount].match(/../g) ?? [], (digits) => parseInt(digits, 16));
  const [firstFrame, endFrame] = [startS, endS].map((timeS) => Math.floor((timeS * sampleRate) / FRAME_SAMPLE_COUNT));
  return encodeFragment(
    Array.from({ length: endFrame - firstFrame }, (_, index) => {
      const time = (firstFrame + index) * FRAME_SAMPLE_COUNT;
      return { data, decodingTime: time, presentationTime: time, duration: FRAME_SAMPLE_COUNT, flags: 0 };
    }),
  );
}
