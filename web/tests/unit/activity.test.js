import assert from "node:assert/strict";
import { test } from "node:test";

import { describeRun } from "../../src/pages/operator/activity.js";

test("a run without a host is not due yet only while no viewer waits for it", () => {
  const run = { rendition: "720p", first_index: 10, next_index: 10, end_index: 20, host: null, cause: "open" };
  const makeWaiter = (rendition, index) => ({ rendition, wait: { index, reason: "queued" } });
  assert.match(describeRun(run, [makeWaiter("720p", 10)]), /a viewer waits for it/);
  assert.match(describeRun(run, [makeWaiter("360p", 10), makeWaiter("720p", 3), { rendition: "720p" }]), /not due yet/);
});
