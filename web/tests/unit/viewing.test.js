import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import { FleetClient } from "../../src/library/fleet_client.ts";
import { Viewing } from "../../src/library/viewing.ts";
import { fetchWaitStatus } from "../../src/library/viewing_api.ts";

const SEGMENT_PATH = "720p/3.m4s";
const STREAMED = { headers: { "Playhead-Streamed": "true" } };
const { signal } = new AbortController();

function createRefusal(error, details = {}) {
  return Response.json({ error, retryable: true, message: error, ...details }, { status: 503 });
}

function waitForAbort(request) {
  return new Promise((_, reject) => request.signal.addEventListener("abort", () => reject(request.signal.reason)));
}

/** Opens a viewing on the fake hosts a, b and c. `fleet.intercept` may return a reply in place of the default. */
async function openViewing(context) {
  const fleet = {
    requests: [],
    transfers: [],
    failures: [],
    refusals: [],
    viewingCount: 0,
    intercept: () => undefined,
  };
  context.mock.method(globalThis, "fetch", async (url, { method = "GET", headers, body, signal }) => {
    const request = { url, host: new URL(url).host, method, headers, body: body && JSON.parse(body), signal };
    fleet.requests.push(request);
    const reply = await fleet.intercept(request);
    if (reply || method !== "POST") {
      return reply || new Response(method === "GET" ? url : "{}");
    }
    fleet.viewingCount += 1;
    const base_urls = ["a", "b", "c"].map((host) => `http://${host}/v1/viewings/${fleet.viewingCount}`);
    return Response.json({ generation: 1, base_urls });
  });
  const playhead = { position_s: 6, state: "waiting", rate: 1, rendition: "720p" };
  const viewing = new Viewing({
    fleet: new FleetClient("http://a", "token"),
    filmId: "film",
    getPlayhead: () => playhead,
    getStartRange: () => undefined,
    isFilmUnchanged: async () => !fleet.hasFilmChanged,
    onOpened: () => undefined,
    onTransfer: (transfer) => fleet.transfers.push(transfer),
    onRefusal: (error) => fleet.refusals.push(error.code),
    onFailure: (error) => fleet.failures.push(error.code),
  });
  context.after(() => viewing.close());
  await viewing.statePlayhead();
  fleet.listStatements = () => fleet.requests.filter(({ method }) => method === "PUT").map(({ body }) => body);
  return { fleet, playhead, viewing };
}

/** Returns the URL that served the segment. */
async function fetchSegment(viewing) {
  return new TextDecoder().decode(await viewing.fetchResource(SEGMENT_PATH, signal));
}

test("a request that a seek has made stale is repeated with the new generation", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = () => {
    fleet.intercept = () => undefined;
    viewing.advanceGeneration("seek");
    return createRefusal("stale_generation");
  };
  assert.equal(await fetchSegment(viewing), "http://a/v1/viewings/1/720p/3.m4s?generation=2");
});

/** Returns a response that is reset after `parts`. */
function createBrokenResponse(parts, init) {
  const pull = (controller) =>
    parts.length > 0 ? controller.enqueue(Buffer.from(parts.shift())) : controller.error(new TypeError("reset"));
  return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), init);
}

/** Returns the chunks of a segment whose requests get `responses`, and the Range header of each request. */
async function streamSegment(context, responses, request = { offset: 0 }) {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = ({ method }) => method === "GET" && responses.shift();
  const chunks = [];
  const addChunk = (chunk) => chunks.push(new TextDecoder().decode(chunk));
  await viewing.streamResource({ path: SEGMENT_PATH, acceptsFragments: true, ...request }, signal, addChunk);
  const requests = fleet.requests.filter(({ method }) => method === "GET");
  assert.match(requests[0].url, /\?generation=1&stream=true$/);
  return { chunks, ranges: requests.map(({ headers }) => headers?.Range), transfers: fleet.transfers };
}

test("a streamed response that is reset is requested again, and is marked as no measurement", async (context) => {
  const responses = [createBrokenResponse(["ab"], STREAMED), new Response("abcd")];
  const { chunks, ranges, transfers } = await streamSegment(context, responses);
  assert.deepEqual(chunks, ["ab", "cd"]);
  assert.deepEqual(ranges, [undefined, undefined]);
  assert.deepEqual(
    transfers.map(({ isStreamed }) => isStreamed),
    [true, false],
  );
});

test("streamed bytes are requested until a saved segment has confirmed them", async (context) => {
  const { chunks, ranges } = await streamSegment(context, [
    createBrokenResponse(["ab", "c"], STREAMED),
    createBrokenResponse(["a", "bcd"], STREAMED),
    createBrokenResponse(["ab"]),
    createBrokenResponse(["c", "de"], { status: 206 }),
    new Response("f", { status: 206 }),
  ]);
  assert.deepEqual(chunks, ["ab", "c", "d", "e", "f"]);
  assert.deepEqual(ranges, [undefined, undefined, undefined, "bytes=2-", "bytes=5-"]);
});

for (const [difference, savedBytes] of [
  ["first byte", "Xbcd"],
  ["last streamed byte", "abXd"],
  ["length", "ab"],
]) {
  test(`a saved segment with another ${difference} is not joined to the streamed bytes`, async (context) => {
    const expectedError = { code: "segment_mismatch" };
    const responses = [createBrokenResponse(["a", "bc"], STREAMED), new Response(savedBytes)];
    await assert.rejects(streamSegment(context, responses), expectedError);
    const request = { offset: 3, streamedChunks: [Buffer.from("a"), Buffer.from("bc")] };
    await assert.rejects(streamSegment(context, [new Response(savedBytes, STREAMED)], request), expectedError);
  });
}

for (const honoursRange of [true, false]) {
  test(`a cut body continues at its next byte, with a host that ${honoursRange ? "honours" : "ignores"} ranges`, async (context) => {
    const { fleet, viewing } = await openViewing(context);
    const chunks = [new TextEncoder().encode("0123")];
    const cutBody = new ReadableStream({
      pull: (controller) =>
        chunks.length > 0 ? controller.enqueue(chunks.pop()) : sleepFor(10).then(() => controller.error()),
    });
    fleet.intercept = ({ method, headers }) => {
      if (method !== "GET" || !headers) {
        return method === "GET" && new Response(cutBody, { headers: { "Content-Length": 10 } });
      }
      assert.equal(headers.Range, "bytes=4-");
      return honoursRange ? new Response("456789", { status: 206 }) : new Response("0123456789");
    };
    assert.equal(await fetchSegment(viewing), "0123456789");
  });
}

test("scrubbing states only its first and last position", async (context) => {
  const { fleet, playhead, viewing } = await openViewing(context);
  const clock = context.mock.method(performance, "now", () => 0);
  for (playhead.position_s = 100; playhead.position_s < 120; playhead.position_s += 1) {
    viewing.advanceGeneration("seek");
    await new Promise(setImmediate);
  }
  clock.mock.restore();
  await viewing.statePlayhead();
  assert.deepEqual(
    fleet.listStatements().map(({ position_s }) => position_s),
    [100, 120],
  );
});

test("the hold is not part of the transfer time", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  fleet.intercept = () => void (nowMs += 5000);
  const body = await fetchSegment(viewing);
  assert.deepEqual(fleet.transfers, [
    { holdS: 5, size: 0, byteCount: body.length, durationS: 0, isComplete: false, isStreamed: false },
  ]);
});

test("held requests release their connections for a statement that has none", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  let holdRequest;
  const heldRequest = new Promise((resolve) => (holdRequest = resolve));
  fleet.intercept = async (request) => {
    if (request.method === "PUT") {
      await waitForAbort(await heldRequest).catch(() => undefined);
    } else if (nowMs === 0) {
      holdRequest(request);
      await waitForAbort(request);
    }
  };
  const segment = fetchSegment(viewing);
  await heldRequest;
  nowMs = 1500;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  void viewing.statePlayhead();
  await new Promise(setImmediate);
  context.mock.timers.tick(500);
  context.mock.timers.reset();
  assert.ok((await heldRequest).signal.aborted);
  assert.equal(await segment, "http://a/v1/viewings/1/720p/3.m4s?generation=1");
  assert.deepEqual(fleet.refusals, []);
});

test("a restate token is echoed in the next statement", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = () =>
    !fleet.listStatements().some(({ restate_token }) => restate_token === "fresh") &&
    createRefusal("restate_required", { restate_token: "fresh" });
  assert.equal(await fetchSegment(viewing), "http://a/v1/viewings/1/720p/3.m4s?generation=1");
  assert.equal(fleet.listStatements().length, 1);
});

for (const [fault, createReply] of Object.entries({
  "refuses connections": () => Promise.reject(new TypeError("fetch failed")),
  "is behind a failing gateway": () => new Response("Bad Gateway", { status: 502 }),
  "has no quorum": () => createRefusal("no_quorum"),
  "never replies": waitForAbort,
})) {
  test(`the next host serves a seek when the first ${fault}`, async (context) => {
    const { fleet, viewing } = await openViewing(context);
    fleet.intercept = (request) => request.host === "a" && createReply(request);
    viewing.advanceGeneration("seek");
    assert.equal(await fetchSegment(viewing), "http://b/v1/viewings/1/720p/3.m4s?generation=2");
  });
}

test("a refused wait status is no failure", async (context) => {
  const { fleet } = await openViewing(context);
  const baseUrl = "http://a/v1/viewings/1";
  fleet.intercept = ({ url }) => url === `${baseUrl}/status` && Response.json({ reason: "queued" });
  assert.deepEqual(await fetchWaitStatus(baseUrl), { reason: "queued" });
  fleet.intercept = () => createRefusal("no_quorum");
  assert.equal(await fetchWaitStatus(baseUrl), undefined);
  assert.deepEqual(fleet.failures, []);
});

for (const reason of ["profile_changed", "member_revoked", "link_revoked"]) {
  test(`a viewing that was closed with ${reason} is not replaced`, async (context) => {
    const { fleet, viewing } = await openViewing(context);
    fleet.intercept = () => createRefusal("viewing_closed", { retryable: false, reason });
    await viewing.statePlayhead();
    assert.deepEqual([fleet.failures, fleet.viewingCount], [["viewing_closed"], 1]);
  });
}

test("a waiting viewer leaves a host that hangs after acknowledging a seek", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = (request) => request.host === "a" && waitForAbort(request);
  const segment = fetchSegment(viewing);
  await new Promise(setImmediate);
  context.mock.timers.tick(1000);
  context.mock.timers.reset();
  await new Promise(setImmediate);
  assert.equal(fleet.listStatements().length, 1);
  const keepAlive = setInterval(() => undefined, 1000);
  context.after(() => clearInterval(keepAlive));
  assert.equal(await segment, "http://b/v1/viewings/1/720p/3.m4s?generation=1");
});

for (const [code, retryable] of Object.entries({ viewing_closed: false, no_quorum: true })) {
  test(`${code} from every host opens a new viewing, although the entry host is down`, async (context) => {
    const { fleet, playhead, viewing } = await openViewing(context);
    playhead.position_s = 7;
    fleet.intercept = ({ url }) =>
      url === "http://a/v1/viewings"
        ? Promise.reject(new TypeError("fetch failed"))
        : url.includes("/viewings/1") && createRefusal(code, { retryable });
    viewing.advanceGeneration("seek");
    assert.equal(await fetchSegment(viewing), "http://a/v1/viewings/2/720p/3.m4s?generation=1");
    assert.equal(fleet.requests.findLast(({ method }) => method === "POST").body.position_s, 7);
  });
}

for (const [name, createReply] of Object.entries({
  "a successful reply": () => Response.json({ should_reopen: true }),
  "a refusal": () => createRefusal("no_quorum", { should_reopen: true }),
})) {
  test(`should_reopen in ${name} opens a new viewing without another statement`, async (context) => {
    const { fleet, viewing } = await openViewing(context);
    fleet.intercept = ({ method }) => method === "PUT" && createReply();
    await viewing.statePlayhead();
    assert.deepEqual([fleet.listStatements().length, fleet.viewingCount, fleet.failures], [1, 2, []]);
  });
}

test("a new viewing says whether its predecessor has played", async (context) => {
  const { fleet, playhead, viewing } = await openViewing(context);
  playhead.state = "playing";
  await viewing.statePlayhead();
  playhead.state = "waiting";
  fleet.intercept = ({ url }) => url.includes("/viewings/1") && createRefusal("viewing_closed", { retryable: false });
  await viewing.statePlayhead();
  const openings = fleet.requests.filter(({ method }) => method === "POST");
  assert.deepEqual(
    openings.map(({ body }) => body.has_played),
    [undefined, true],
  );
});

test("an error that is not retryable ends a request", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = ({ method }) => method === "GET" && createRefusal("not_found", { retryable: false });
  await assert.rejects(fetchSegment(viewing), { code: "not_found" });
});

test("a rejected statement closes the viewing and is reported once", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = () => createRefusal("bad_request", { retryable: false });
  await viewing.statePlayhead();
  await viewing.statePlayhead();
  assert.deepEqual(fleet.failures, ["bad_request"]);
  assert.deepEqual(
    fleet.requests.map(({ method }) => method),
    ["POST", "PUT", "DELETE"],
  );
});

for (const method of ["PUT", "GET"]) {
  test(`a ${method} that exceeds a limit of the viewing is repeated`, async (context) => {
    const { fleet, viewing } = await openViewing(context);
    const refusals = [createRefusal("limit_exceeded", { retryable: false })];
    fleet.intercept = (request) => request.method === method && refusals.pop();
    await viewing.statePlayhead();
    assert.match(await fetchSegment(viewing), /viewings\/1\/720p/);
  });
}

test("statements stay below the host's limit of 100 a second", async (context) => {
  const { viewing } = await openViewing(context);
  const startMs = performance.now();
  for (let count = 0; count < 30; count += 1) {
    await viewing.statePlayhead();
  }
  assert.ok(performance.now() - startMs > 300);
});

test("a viewing that is closed for segments is replaced, although a statement succeeds", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = ({ url }) => url.includes("/1/720p") && createRefusal("viewing_closed", { retryable: false });
  assert.match(await fetchSegment(viewing), /viewings\/2\/720p/);
});

test("a viewing is closed at the next host if the active one is down", async (context) => {
  const { fleet, viewing } = await openViewing(context);
  fleet.intercept = ({ host }) => host === "a" && Promise.reject(new TypeError("fetch failed"));
  viewing.close();
  await new Promise(setImmediate);
  assert.deepEqual(
    fleet.requests.filter(({ method }) => method === "DELETE").map(({ host }) => host),
    ["a", "b"],
  );
});

for (const [fault, createReply] of [
  ["hangs", () => new Promise(() => undefined)],
  ["has no quorum", () => createRefusal("no_quorum")],
]) {
  test(`a viewing is closed at the next host if the active one ${fault}`, async (context) => {
    const { fleet, viewing } = await openViewing(context);
    fleet.intercept = ({ host }) => host === "a" && createReply();
    viewing.close();
    await sleepFor(2100);
    assert.deepEqual(
      fleet.requests.filter(({ method }) => method === "DELETE").map(({ host }) => host),
      ["a", "b"],
    );
  });
}
