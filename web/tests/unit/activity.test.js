import assert from "node:assert/strict";
import { test } from "node:test";

import { explainWait } from "../../src/pages/operator/activity.ts";

const run = { rendition: "720p", first_index: 5, end_index: 50, host: "host-b", refusal: null };
const swarm = { fetched: [{ begin: 0, end: 6 }] };

for (const [changes, expected] of [
  [{ swarm: { fetched: [], is_unavailable: true } }, "Swarm: no peer supplies the source of segment 5"],
  [{ swarm: { fetched: [{ begin: 0, end: 5 }] } }, "Swarm: downloading the source of segment 5"],
  [{ runs: [{ ...run, host: null }] }, "Encoder: no host has accepted segment 5"],
  [{ runs: [{ ...run, refusal: { message: "no capacity" } }] }, "Refused: no capacity"],
  [{}, "Encoder: segment 5 is on host-b"],
  [{ saved: { "720p": [{ begin: 0, end: 6 }] } }, "Delivery: the segment is saved, and has not reached the viewer yet"],
]) {
  test(`explains a stall at the end of segment 4 as "${expected}"`, () => {
    const saved = { "720p": [{ begin: 0, end: 5 }] };
    const activity = { segment_count: 50, segment_duration_s: 2, runs: [run], saved, swarm, ...changes };
    assert.equal(explainWait(activity, { position_s: 9.9, rendition: "720p" }), expected);
  });
}
