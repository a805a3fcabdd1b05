import assert from "node:assert/strict";
import { test } from "node:test";

import { Timeline } from "../../src/library/timeline.ts";
import { VideoBuffer } from "../../src/library/video_buffer.ts";

const STARTS_S = [0, 2.5, 5, 7.5, 10, 11, 13, 15, 17];
const SEEK_POINTS_S = [0, 10, 11];
const timeline = new Timeline(
  STARTS_S.map((startS) => ({ startS, isSeekPoint: SEEK_POINTS_S.includes(startS) })),
  19,
);

function createBuffer(rendition, indexes) {
  const buffer = new VideoBuffer(timeline);
  indexes.forEach((index) => buffer.recordAppend(rendition, index));
  return buffer;
}

test("a position that rounding has moved before a boundary belongs to the later segment", () => {
  assert.deepEqual(
    [0, 2.49, 2.499999, 10.5, 11, 18.9, 19].map((positionS) => timeline.findIndex(positionS)),
    [0, 0, 1, 4, 5, 8, 9],
  );
});

test("an exact seek loads the source from the preceding seek point, and a transcode from its own segment", () => {
  assert.equal(createBuffer("source", [0]).findContinuationIndex("source", 7), 5);
  assert.equal(createBuffer("source", [0, 5]).findContinuationIndex("source", 7), 6);
  assert.equal(createBuffer("720p", [5, 6]).findContinuationIndex("source", 7), 5);
  assert.equal(createBuffer("720p", [0]).findContinuationIndex("720p", 7), 7);
});

test("a frame that reordering has put into the next segment does not restart the keyframe interval", () => {
  assert.equal(createBuffer("source", [5, 6]).findContinuationIndex("source", 6), 7);
});

test("the source takes over at a seek point, and waits for one while the film plays", () => {
  const buffer = createBuffer("720p", [0, 1, 2, 3, 4, 5, 6]);
  const findIndex = (bufferedEndS, rate, replacesBuffer) =>
    buffer.findTakeoverIndex("source", { positionS: 1, bufferedEndS, rate }, replacesBuffer);
  assert.equal(findIndex(15, 1, true), 4);
  assert.equal(findIndex(15, 1, false), 5);
  assert.equal(findIndex(7.5, 1, true), undefined);
  assert.equal(findIndex(7.5, 0, true), 3);
});

test("pre-roll restarts the decoder only if the playhead is buffered", () => {
  const buffer = createBuffer("720p", [5, 6]);
  assert.equal(buffer.isInDecoder(5, { positionS: 14, bufferedEndS: 15, rate: 1 }), true);
  assert.equal(buffer.isInDecoder(5, { positionS: 16, bufferedEndS: 16, rate: 0 }), false);
});
