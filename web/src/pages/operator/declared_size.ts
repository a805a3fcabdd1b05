/** Finds truncated videos, as src/cli/transfer/declared_size.cpp does. */

const HEADER_SIZE = 16;
const MAX_ELEMENT_COUNT = 100_000;
const MAX_ELEMENT_SIZE = 2 ** 48;
const TRANSPORT_PACKET_SIZE = 188;
const CHECKED_PACKET_COUNT = 8;
const EBML_IDS = ["\x1A\x45\xDF\xA3", "\x18\x53\x80\x67"];
const BOX_TYPES = "ftyp moov mdat moof free skip wide uuid meta sidx styp pdin".split(" ");

function decodeBigEndian(bytes: number[]): number {
  return bytes.reduce((value, byte) => 256 * value + byte, 0);
}

/** Returns the size of the top-level element that begins with `header`, including that, or 0 if it is unknown. */
function parseElementSize(header: number[]): number {
  const [firstWord, secondWord] = [header.slice(0, 4), header.slice(4, 8)];
  if (EBML_IDS.includes(String.fromCharCode(...firstWord))) {
    const length = Math.min(Math.clz32(header[4]) - 23, 8);
    const size = decodeBigEndian([header[4] & (0xff >> length), ...header.slice(5, 4 + length)]);
    return size === 2 ** (7 * length) - 1 ? 0 : 4 + length + size;
  }
  if (String.fromCharCode(...firstWord) === "RIFF") {
    const size = decodeBigEndian(secondWord.reverse());
    return size === 2 ** 32 - 1 ? 0 : 8 + size;
  }
  if (BOX_TYPES.includes(String.fromCharCode(...secondWord))) {
    const size = decodeBigEndian(firstWord);
    return size === 1 ? decodeBigEndian(header.slice(8)) : size;
  }
  return 0;
}

/** Returns the size of an MPEG-TS file in whole packets, or 0 for another file. Blu-ray prefixes 4 bytes to each. */
async function roundUpToPackets(file: Blob): Promise<number> {
  const bytes = new Uint8Array(await file.slice(0, CHECKED_PACKET_COUNT * (TRANSPORT_PACKET_SIZE + 4)).arrayBuffer());
  const packetSize = [TRANSPORT_PACKET_SIZE, TRANSPORT_PACKET_SIZE + 4].find((size) =>
    Array.from({ length: CHECKED_PACKET_COUNT }, (_, index) => bytes[(index + 1) * size - TRANSPORT_PACKET_SIZE]).every(
      (byte) => byte === 0x47,
    ),
  );
  return packetSize ? Math.ceil(file.size / packetSize) * packetSize : 0;
}

/** The result exceeds the size of `file` only if that is a truncated Matroska, MP4, AVI or MPEG-TS file. */
export async function readDeclaredSize(file: Blob): Promise<number> {
  const packetsSize = await roundUpToPackets(file);
  if (packetsSize > 0) {
    return packetsSize;
  }
  let offset = 0;
  for (let count = 0; count < MAX_ELEMENT_COUNT && offset + HEADER_SIZE <= file.size; count += 1) {
    const size = parseElementSize([...new Uint8Array(await file.slice(offset, offset + HEADER_SIZE).arrayBuffer())]);
    if (size === 0 || size > MAX_ELEMENT_SIZE) {
      break;
    }
    offset += size;
  }
  return offset;
}
