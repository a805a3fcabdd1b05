/** Reads and writes the fragments of one MP4 track. See ISO/IEC 14496-12, sections 8.8.7, 8.8.8 and 8.8.12. */
import { concatenateBytes, type Bytes } from "./api.js";

export const BOX_HEADER_SIZE = 8;
/** From the type of an `mdhd` box of version 0. */
const TIMESCALE_OFFSET = 16;
const DEFAULT_BASE_IS_MOOF = 0x20000;
const VERSION_1 = 1 << 24;
const HAS_DATA_OFFSET = 0x1;
const [HAS_DURATION, HAS_SIZE, HAS_FLAGS, HAS_COMPOSITION_OFFSET] = [0x100, 0x200, 0x400, 0x800];

/** Times are in ticks. */
export interface Sample {
  data: Bytes;
  decodingTime: number;
  presentationTime: number;
  duration: number;
  flags: number;
}

function readWord(bytes: Bytes, index: number): number {
  return new DataView(bytes.buffer, bytes.byteOffset, bytes.length).getUint32(4 * index);
}

function encodeWords(words: number[]): Bytes {
  const view = new DataView(new ArrayBuffer(4 * words.length));
  words.forEach((word, index) => view.setUint32(4 * index, word));
  return new Uint8Array(view.buffer);
}

function encodeBox(type: string, ...parts: Bytes[]): Bytes {
  const content = concatenateBytes(parts);
  return concatenateBytes([encodeWords([BOX_HEADER_SIZE + content.length]), new TextEncoder().encode(type), content]);
}

export function readBoxType(box: Bytes): string {
  return new TextDecoder().decode(box.subarray(4, BOX_HEADER_SIZE));
}

export function readTimescale(initSegment: Bytes): number {
  const offset = new TextDecoder("latin1").decode(initSegment).indexOf("mdhd") + TIMESCALE_OFFSET;
  return readWord(initSegment.subarray(offset), 0);
}

/** Returns the offset of the content of each box of `type` in `boxes`. */
function findBoxes(boxes: Bytes, type: string): number[] {
  const offsets: number[] = [];
  for (let offset = 0; offset + BOX_HEADER_SIZE <= boxes.length;) {
    const box = boxes.subarray(offset);
    if (readBoxType(box) === type) {
      offsets.push(offset + BOX_HEADER_SIZE);
    }
    offset += Math.max(readWord(box, 0), BOX_HEADER_SIZE);
  }
  return offsets;
}

/** A host writes one `trun` box, and the default duration and flags. */
function parseFragment(fragment: Bytes): Sample[] {
  const findBox = (boxes: Bytes, type: string): Bytes => boxes.subarray(findBoxes(boxes, type)[0]);
  const track = findBox(findBox(fragment, "moof"), "traf");
  const [defaults, time, run] = ["tfhd", "tfdt", "trun"].map((type) => findBox(track, type));
  let [decodingTime, dataOffset, wordIndex] = [2 ** 32 * readWord(time, 1) + readWord(time, 2), readWord(run, 2), 3];
  const readField = (field: number, defaultValue = 0): number =>
    readWord(run, 0) & field ? readWord(run, wordIndex++) : defaultValue;
  return Array.from({ length: readWord(run, 1) }, () => {
    const duration = readField(HAS_DURATION, readWord(defaults, 2));
    const data = fragment.subarray(dataOffset, (dataOffset += readField(HAS_SIZE)));
    const flags = readField(HAS_FLAGS, readWord(defaults, 3));
    const presentationTime = decodingTime + (readField(HAS_COMPOSITION_OFFSET) | 0);
    const sample = { data, decodingTime, presentationTime, duration, flags };
    decodingTime += duration;
    return sample;
  });
}

/** Returns the samples of a host's segment in decoding order. */
export function parseSamples(segment: Bytes): Sample[] {
  return findBoxes(segment, "moof").flatMap((offset) => parseFragment(segment.subarray(offset - BOX_HEADER_SIZE)));
}

/** Each of `samples` must be decoded at the end of the previous one. */
export function encodeFragment(samples: Sample[]): Bytes {
  const time = samples.at(0)?.decodingTime ?? 0;
  const fields = VERSION_1 | HAS_DATA_OFFSET | HAS_DURATION | HAS_SIZE | HAS_FLAGS | HAS_COMPOSITION_OFFSET;
  const entries = samples.flatMap(({ duration, data, flags, presentationTime, decodingTime }) => [
    duration,
    data.length,
    flags,
    presentationTime - decodingTime,
  ]);
  const encodeHeader = (dataOffset: number): Bytes =>
    encodeBox(
      "moof",
      encodeBox("mfhd", encodeWords([0, 1])),
      encodeBox(
        "traf",
        encodeBox("tfhd", encodeWords([DEFAULT_BASE_IS_MOOF, 1])),
        encodeBox("tfdt", encodeWords([VERSION_1, Math.floor(time / 2 ** 32), time % 2 ** 32])),
        encodeBox("trun", encodeWords([fields, samples.length, dataOffset, ...entries])),
      ),
    );
  const content = encodeBox("mdat", ...samples.map(({ data }) => data));
  return concatenateBytes([encodeHeader(encodeHeader(0).length + BOX_HEADER_SIZE), content]);
}
