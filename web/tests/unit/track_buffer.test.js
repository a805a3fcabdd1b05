import assert from "node:assert/strict";
import { test } from "node:test";

import { TrackBuffer } from "../../src/library/track_buffer.ts";

/** Returns a full buffer, with a segment of 1 MB for each of the first 20 s in its queue. */
function createFullBuffer() {
  const browser = { freeSize: 0, appendedSize: 0, removedFromS: undefined };
  const sourceBuffer = Object.assign(new EventTarget(), {
    buffered: { length: 1 },
    abort: () => undefined,
    remove: (startS) => (browser.removedFromS = startS),
    appendBuffer: ({ length }) => {
      if (browser.appendedSize + length > browser.freeSize) {
        throw new DOMException("the buffer is full", "QuotaExceededError");
      }
      browser.appendedSize += length;
    },
  });
  const mediaSource = { readyState: "open", duration: 60, addSourceBuffer: () => sourceBuffer };
  const buffer = new TrackBuffer(mediaSource, "video/mp4", () => undefined, assert.fail);
  for (let startS = 0; startS < 20; startS += 1) {
    buffer.append(startS, new Uint8Array(1e6));
  }
  return { browser, buffer };
}

test("a queue that exceeds the free space is appended as far as it fits", () => {
  const { browser, buffer } = createFullBuffer();
  browser.freeSize = 10e6;
  buffer.runQueue();
  assert.equal(browser.appendedSize, 10e6);
});

test("a truncation does not wait for the segments that it removes", () => {
  const { browser, buffer } = createFullBuffer();
  browser.freeSize = 4e6;
  buffer.truncate(3);
  assert.deepEqual([browser.appendedSize, browser.removedFromS, buffer.isIdle], [3e6, 3, true]);
});

/** Returns a buffer that has `ranges`, and whose append at their end stays in progress until `finishUpdate` is called. */
function createUpdatingBuffer(ranges) {
  const createTimeRanges = (bounds) => ({
    length: bounds.length,
    start: (index) => bounds[index][0],
    end: (index) => bounds[index][1],
  });
  const sourceBuffer = Object.assign(new EventTarget(), {
    buffered: createTimeRanges(ranges),
    abort: () => undefined,
    remove: () => (sourceBuffer.updating = true),
    appendBuffer: () => (sourceBuffer.updating = true),
  });
  const mediaSource = { readyState: "open", duration: 120, addSourceBuffer: () => sourceBuffer };
  const buffer = new TrackBuffer(mediaSource, "video/mp4", () => undefined, assert.fail);
  buffer.append(ranges.at(-1)[1], new Uint8Array(1));
  const finishUpdate = (updatedRanges) => {
    Object.assign(sourceBuffer, { updating: false, buffered: createTimeRanges(updatedRanges) });
    sourceBuffer.dispatchEvent(new Event("updateend"));
  };
  return { buffer, finishUpdate };
}

test("a range that a pending truncation removes does not end a gap", () => {
  const { buffer, finishUpdate } = createUpdatingBuffer([[84, 90]]);
  buffer.truncate(0);
  buffer.append(50, new Uint8Array(1));
  assert.equal(buffer.hasGapAt(52), false, "the removal is queued");
  finishUpdate([[84, 92]]);
  assert.equal(buffer.hasGapAt(52), false, "the removal is in progress");
});

test("a gap is reported during the append that follows a truncation", () => {
  const { buffer, finishUpdate } = createUpdatingBuffer([[84, 90]]);
  buffer.truncate(0);
  buffer.append(50, new Uint8Array(1));
  finishUpdate([[84, 92]]);
  finishUpdate([]);
  buffer.append(54, new Uint8Array(1));
  finishUpdate([[53, 54]]);
  assert.equal(buffer.hasGapAt(52), true);
});

test("a gap before the start of a pending truncation is reported", () => {
  const { buffer } = createUpdatingBuffer([[53, 60]]);
  buffer.truncate(56);
  assert.equal(buffer.hasGapAt(52), true);
});
