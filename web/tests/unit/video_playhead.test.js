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

globalThis.HTMLMediaElement = class {
  static HAVE_NOTHING = 0;
  static HAVE_FUTURE_DATA = 3;
};

for (const [readyStates, expectedTimesS] of [
  [[4], [119.97, 120]],
  [
    [2, 4],
    [119.97, 119.97, 120],
  ],
  [
    [2, 2],
    [119.97, 119.97, 120],
  ],
]) {
  test(`a paused seek to the end is repeated once if it ends without its frame: readyState ${readyStates}`, () => {
    const { video, playhead } = createPlayhead(21);
    const timesS = [];
    Object.defineProperty(HTMLMediaElement.prototype, "currentTime", {
      configurable: true,
      set(timeS) {
        video.currentTime = timeS;
        timesS.push(timeS);
      },
    });
    Object.assign(video, { readyState: 4, paused: true, duration: 120 });
    playhead.seek(120);
    for (video.readyState of readyStates) {
      playhead.finishSeek();
    }
    assert.deepEqual(timesS, expectedTimesS);
  });
}
