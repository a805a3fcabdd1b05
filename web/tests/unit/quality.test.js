import assert from "node:assert/strict";
import { test } from "node:test";

import { QualitySelector } from "../../src/library/quality.ts";

const LADDER = [
  { id: "1080p", bits_per_second: 5e6 },
  { id: "720p", bits_per_second: 2.8e6 },
  { id: "480p", bits_per_second: 1.4e6 },
  { id: "360p", bits_per_second: 0.8e6 },
];

function createSelector(bitsPerSecond) {
  const selector = new QualitySelector(LADDER);
  for (let count = 0; count < 3; count += 1) {
    selector.recordTransfer({ byteCount: 1e6, durationS: 8e6 / bitsPerSecond, isComplete: true });
  }
  return selector;
}

test("starts at 720p", () => {
  assert.equal(new QualitySelector(LADDER).selectRendition(undefined, 0, 0), "720p");
});

test("a streamed response does not measure the link", () => {
  const selector = createSelector(50e6);
  selector.recordTransfer({ byteCount: 1e5, durationS: 2, isComplete: false, isStreamed: true });
  assert.equal(selector.estimateBitsPerSecond("720p"), 50e6);
});

test("switches up only when the buffer covers an encoder start", () => {
  const selector = createSelector(50e6);
  assert.equal(selector.selectRendition("720p", 9, 0), "720p");
  assert.equal(selector.selectRendition("720p", 10, 0), "1080p");
});

test("keeps either of two neighbouring renditions at a throughput between them", () => {
  const selector = createSelector(3.5e6);
  assert.equal(selector.selectRendition("720p", 30, 0), "720p");
  assert.equal(selector.selectRendition("480p", 30, 0), "480p");
});

test("switches down during the first slow transfer, and stays down after the next short one", () => {
  const selector = createSelector(1e9);
  selector.recordTransfer({ byteCount: 300_000, durationS: 1 });
  assert.equal(selector.selectRendition("1080p", 30, 0), "480p");
  selector.recordTransfer({ byteCount: 60_000, durationS: 0.2, isComplete: true });
  assert.equal(selector.selectRendition("480p", 30, 0), "480p");
});

test("ignores transfers that are too small to measure", () => {
  const selector = new QualitySelector(LADDER);
  selector.recordTransfer({ byteCount: 2000, durationS: 0.1, isComplete: true });
  assert.equal(selector.selectRendition("720p", 30, 0), "720p");
});

test("keeps a manual quality at any throughput", () => {
  const selector = createSelector(1e5);
  selector.quality = "1080p";
  assert.equal(selector.selectRendition("1080p", 0, 0), "1080p");
});

test("uses the best available rendition during an overload, and returns afterwards", () => {
  const selector = createSelector(50e6);
  selector.quality = "1080p";
  selector.restrictRenditions([], 0);
  assert.equal(selector.selectRendition("1080p", 0, 0), "1080p");
  selector.restrictRenditions(["360p", "480p"], 0);
  assert.equal(selector.selectRendition("1080p", 0, 0), "480p");
  assert.equal(selector.selectRendition("480p", 30, 59_000), "480p");
  assert.equal(selector.selectRendition("480p", 30, 61_000), "1080p");
});

function createSourceSelector(sourceBitsPerSecond, linkBitsPerSecond) {
  const selector = new QualitySelector([{ id: "source", bits_per_second: sourceBitsPerSecond }, ...LADDER]);
  if (linkBitsPerSecond) {
    selector.recordTransfer({ byteCount: linkBitsPerSecond / 8, durationS: 1 });
  }
  return selector;
}

test("starts with an ordinary source, and with 720p for a disc's bitrate", () => {
  assert.equal(createSourceSelector(8e6).selectRendition(undefined, 0, 0), "source");
  assert.equal(createSourceSelector(30e6).selectRendition(undefined, 0, 0), "720p");
});

test("never selects a transcode with at least the bits of the source, from any rendition on any link", () => {
  for (const sourceBitsPerSecond of [0.5e6, 1.4e6, 3.3e6, 30e6]) {
    for (const linkBitsPerSecond of [0.1e6, 1e6, 2.1e6, 4.2e6, 8e6, 1e9]) {
      for (const currentId of [undefined, "source", ...LADDER.map(({ id }) => id)]) {
        const id = createSourceSelector(sourceBitsPerSecond, linkBitsPerSecond).selectRendition(currentId, 30, 0);
        const transcode = LADDER.find((rendition) => rendition.id === id);
        assert.ok(!transcode || transcode.bits_per_second < sourceBitsPerSecond);
        assert.ok(!transcode || sourceBitsPerSecond > 0.7 * linkBitsPerSecond);
      }
    }
  }
});

test("the viewer may select a transcode with more bits than the source", () => {
  const selector = createSourceSelector(1e6, 1e9);
  selector.quality = "1080p";
  assert.equal(selector.selectRendition("source", 30, 0), "1080p");
});

test("leaves a rendition after three seconds of stalls on its encoder", () => {
  const selector = createSelector(50e6);
  const selections = [0, 1000, 2000].map((nowMs) => {
    selector.recordEncoderStall("1080p", nowMs);
    return selector.selectRendition("1080p", 0, nowMs);
  });
  assert.deepEqual(selections, ["1080p", "1080p", "720p"]);
  assert.equal(selector.selectRendition("720p", 30, 63_000), "1080p");
});

test("a start uses 720p in place of a source with a long pre-roll, unless the link is fast or the viewer chose it", () => {
  const selectStart = (bitsPerSecond, preRollS, quality = "auto") => {
    const selector = new QualitySelector([{ id: "source", bits_per_second: 9e6 }, ...LADDER]);
    selector.recordTransfer({ byteCount: bitsPerSecond / 8, durationS: 1 });
    selector.quality = quality;
    return selector.selectStartRendition((preRollS * 9e6) / 8, 0);
  };
  assert.deepEqual(
    [selectStart(20e6, 0), selectStart(20e6, 5), selectStart(1e9, 5), selectStart(20e6, 5, "source")],
    ["source", "720p", "source", "source"],
  );
});

test("starts use at most 720p while a recent one was slow", () => {
  const [fast, slow] = [createSelector(50e6), createSelector(2.2e6)];
  const renditions = [0.2, 0.9, 0.2, 0.2, 0.2].map(
    (holdS) => (fast.recordStart(holdS), fast.selectStartRendition(0, 0)),
  );
  assert.deepEqual(renditions, ["1080p", "720p", "720p", "720p", "1080p"]);
  slow.recordStart(0.9);
  assert.equal(slow.selectStartRendition(0, 0), "480p");
});

test("a manual switch that was late is tried again after 5 s, and then after 10 s", () => {
  const selector = createSelector(50e6);
  selector.quality = "1080p";
  const selectAt = (nowMs) => selector.selectRendition("480p", 30, nowMs);
  selector.abandonSwitch("480p", "1080p", 0);
  assert.deepEqual([4999, 5000].map(selectAt), ["480p", "1080p"]);
  selector.abandonSwitch("480p", "1080p", 8000);
  assert.deepEqual([17_999, 18_000].map(selectAt), ["480p", "1080p"]);
});

test("a manual switch that was late no longer replaces the buffer", () => {
  const selector = createSelector(50e6);
  selector.quality = "360p";
  assert.equal(selector.shouldReplaceBuffer("360p"), true);
  selector.abandonSwitch("480p", "360p", 0);
  assert.equal(selector.shouldReplaceBuffer("360p"), false);
});

test("a source that cannot be shown is avoided even if the proxy offers nothing else", () => {
  const selector = new QualitySelector([{ id: "source", bits_per_second: 9e6 }, ...LADDER]);
  selector.avoidSource(0);
  selector.restrictRenditions(["source"], 1);
  assert.equal(selector.selectRendition("source", 0, 2), "720p");
});

test("small transfers raise the estimate after a stall, and never lower it", () => {
  const selector = createSelector(0.5e6);
  for (const durationS of [0.005, 0.5]) {
    for (let count = 0; count < 9; count += 1) {
      selector.recordTransfer({ byteCount: 20_000, durationS, isComplete: true });
    }
    assert.equal(selector.selectRendition("360p", 30, 0), "1080p");
  }
});
