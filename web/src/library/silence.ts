import { concatenateBytes, type Bytes } from "./api.js";

const FRAME_SAMPLE_COUNT = 1024;
/** Frames of AAC-LC without spectral data, in hexadecimal, by channel count. */
const SILENT_FRAMES: Record<number, string> = {
  1: "01182007",
  2: "211004608c1c",
  6: "011820010880230460231004608c0c230000e0",
};
/** From the type of an `mdhd` box of version 0. */
const TIMESCALE_OFFSET = 16;
// ISO/IEC 14496-12, sections 8.8.7, 8.8.8 and 8.8.12.
const HAS_DEFAULT_DURATION_AND_SIZE = 0x18;
const DEFAULT_BASE_IS_MOOF = 0x20000;
const HAS_DATA_OFFSET = 0x1;
const VERSION_1 = 1 << 24;
const BOX_HEADER_SIZE = 8;

function encodeWords(...words: number[]): Bytes {
  const view = new DataView(new ArrayBuffer(4 * words.length));
  words.forEach((word, index) => view.setUint32(4 * index, word));
  return new Uint8Array(view.buffer);
}

function encodeBox(type: string, ...parts: Bytes[]): Bytes {
  const content = concatenateBytes(parts);
  return concatenateBytes([encodeWords(BOX_HEADER_SIZE + content.length), new TextEncoder().encode(type), content]);
}

/** The timescale of an audio rendition is its sample rate. */
function readSampleRate(initSegment: Bytes): number {
  const offset = new TextDecoder("latin1").decode(initSegment).indexOf("mdhd") + TIMESCALE_OFFSET;
  return new DataView(initSegment.buffer, initSegment.byteOffset).getUint32(offset);
}

/** Returns a silent segment of AAC with `initSegment` and `channelCount`, for the video segment from `startS` to `endS`. */
export function createSilentSegment(startS: number, endS: number, initSegment: Bytes, channelCount: number): Bytes {
  const sampleRate = readSampleRate(initSegment);
  const frame = Uint8Array.from(SILENT_FRAMES[channelCount].match(/../g) ?? [], (digits) => parseInt(digits, 16));
  const [firstFrame, endFrame] = [startS, endS].map((timeS) => Math.floor((timeS * sampleRate) / FRAME_SAMPLE_COUNT));
  const [time, frameCount] = [firstFrame * FRAME_SAMPLE_COUNT, endFrame - firstFrame];
  const flags = DEFAULT_BASE_IS_MOOF | HAS_DEFAULT_DURATION_AND_SIZE;
  const encodeHeader = (dataOffset: number): Bytes =>
    encodeBox(
      "moof",
      encodeBox("mfhd", encodeWords(0, 1)),
      encodeBox(
        "traf",
        encodeBox("tfhd", encodeWords(flags, 1, FRAME_SAMPLE_COUNT, frame.length)),
        encodeBox("tfdt", encodeWords(VERSION_1, Math.floor(time / 2 ** 32), time % 2 ** 32)),
        encodeBox("trun", encodeWords(HAS_DATA_OFFSET, frameCount, dataOffset)),
      ),
    );
  const frames = Array.from({ length: frameCount }, () => frame);
  return concatenateBytes([encodeHeader(encodeHeader(0).length + BOX_HEADER_SIZE), encodeBox("mdat", ...frames)]);
}
