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
