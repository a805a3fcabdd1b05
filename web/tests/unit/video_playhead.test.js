import assert from "node:assert/strict";
import { test } from "node:test";

import { VideoPlayhead } from "../../src/library/video_playhead.ts";

function createPlayhead(positionS) {
  const video = { currentTime: positionS, ended: false, error: null };
  const playhead = new VideoPlayhead(video, 120, positionS);
  playhead.seekToStart();
  assert.equal(playhead.getPositionS(), positionS);
  return { video, playhead };
}

test("the position survives a decode error that resets currentTime", () => {
  const { video, playhead } = createPlayhead(21);
  Object.assign(video, { currentTime: 0, error: { code: 3 } });
  assert.equal(playhead.getPositionS(), 21);
});

test("the position follows any other change of currentTime", () => {
  const { video, playhead } = createPlayhead(21);
  for (const change of [{ currentTime: 0 }, { error: { code: 3 } }, { currentTime: 22 }]) {
    Object.assign(video, change);
    assert.equal(playhead.getPositionS(), video.currentTime);
  }
});

test("in WebKit, a paused seek to the end leaves the last frame's time only when that has been presented", async () => {
  const { video, playhead } = createPlayhead(21);
  Object.defineProperty(globalThis, "navigator", { value: { userAgent: "AppleWebKit/605.1.15" } });
  globalThis.HTMLMediaElement = class {
    static HAVE_NOTHING = 0;
    set currentTime(timeS) {
      video.currentTime = timeS;
    }
  };
  let frameCallback;
  const requestVideoFrameCallback = (callback) => (frameCallback = callback);
  Object.assign(video, { readyState: 4, paused: true, duration: 120, requestVideoFrameCallback });
  playhead.seek(120);
  playhead.finishSeek();
  for (const [mediaTime, expectedTimeS] of [
    [21, 119.97],
    [119.96, 120],
  ]) {
    frameCallback(0, { mediaTime });
    await new Promise(setImmediate);
    assert.deepEqual([video.currentTime, playhead.getPositionS()], [expectedTimeS, 120]);
  }
});
