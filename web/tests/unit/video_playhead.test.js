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
