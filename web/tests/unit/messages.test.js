import assert from "node:assert/strict";
import { test } from "node:test";

import { describeWait } from "../../src/pages/player/messages.ts";

const downloading = { reason: "downloading", peer_count: 8, throughput_ratio: 0.5 };

test("the status explains a wait whose work continues", () => {
  assert.match(describeWait({ code: "hold_timeout" }, downloading), /from 8 sources, more slowly than it plays/);
  assert.match(describeWait(undefined, { ...downloading, throughput_ratio: null }), /from 8 sources…/);
  assert.match(describeWait(undefined, { ...downloading, reason: "queued" }), /free server/);
  assert.match(describeWait(undefined, undefined), /Fetching/);
});

test("any other refusal takes precedence over an earlier status", () => {
  assert.match(describeWait({ code: "over_capacity" }, downloading), /servers are full/);
});
