/** The browser side of tests/system/browser/test_seeking.py, whose film has keyframes 1 to 10 s apart. */
import assert from "node:assert/strict";
import { setTimeout as sleepFor } from "node:timers/promises";

import { FRAME_RATE, SEGMENT_PATH_PATTERN } from "../driver.js";

function getShownPositionS(driver) {
  return driver.page.$eval(".seek-bar input", (input) => input.valueAsNumber);
}

/** Seeks while paused, and checks that the still picture is the one for the position on the seek bar. */
async function seekAndCheckPicture(driver, runSeek) {
  await driver.page.$eval("video", (video) => {
    window.hasSeeked = false;
    video.onseeked = () => (window.hasSeeked = true);
  });
  await driver.takeFrames();
  await runSeek();
  await driver.page.waitForFunction(() => window.hasSeeked && !document.querySelector("video").seeking);
  const positionS = await driver.getPositionS();
  const showsFrame = (number) => window.readShownFrame().number === number;
  await driver.page.waitForFunction(showsFrame, { polling: 50 }, Math.floor(positionS * FRAME_RATE + 1e-3));
  assert.ok(Math.abs((await getShownPositionS(driver)) - positionS) < 1e-3);
  return positionS;
}

export async function seekApproximately(driver, { quality, duration_s, keyframe_times_s }) {
  const { page } = driver;
  await driver.openFilm(quality);
  await page.keyboard.press("k");
  const checkSeek = async (targetS, toleranceS, runSeek) => {
    const positionS = await seekAndCheckPicture(driver, runSeek);
    const choices = keyframe_times_s.filter((timeS) => Math.abs(timeS - targetS) <= toleranceS);
    const isAt = (timeS) => Math.abs(timeS - positionS) < 0.002;
    const isAllowed =
      choices.length > 0 ? choices.some(isAt) : positionS < targetS + 0.3 && positionS >= targetS - toleranceS;
    assert.ok(isAllowed, `a seek to ${targetS} s ended at ${positionS} s`);
    return positionS;
  };
  await checkSeek(0.9 * duration_s, 2, () => page.keyboard.press("9"));
  await checkSeek(0.7 * duration_s, 2, () => page.keyboard.press("7"));
  const positionS = await checkSeek(0.6 * duration_s, 2, () => driver.clickSeekBar(0.6));
  await checkSeek(positionS - 10, 5, () => page.keyboard.press("ArrowLeft"));

  await page.evaluate(() =>
    localStorage.setItem(
      Object.keys(localStorage).find((key) => key.includes("position")),
      100,
    ),
  );
  await page.reload();
  await page.waitForFunction(() => window.presentedFrames.length > 0);
  // A frame callback can come several frames late, so only the played range shows where playback began.
  await page.waitForFunction(() => document.querySelector("video").played.length > 0);
  const startS = await page.$eval("video", (video) => video.played.start(0));
  const isResumePoint = (timeS) => timeS >= 85 && timeS <= 100 && Math.abs(timeS - startS) < 0.002;
  assert.ok(keyframe_times_s.some(isResumePoint), `resumed at ${startS} s`);
  const [{ number, pictureTime }] = await driver.takeFrames();
  assert.equal(number, Math.round(pictureTime * FRAME_RATE));
  assert.ok(number >= Math.round(startS * FRAME_RATE), `frame ${number} precedes ${startS} s`);
  // Frames that were missing at the start would stay missing from this count.
  const hasDecodedAllFrames = (startFrame) =>
    document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames >
    window.readShownFrame().number - startFrame;
  await page.waitForFunction(hasDecodedAllFrames, { polling: 50 }, Math.round(startS * FRAME_RATE));
}

/** Returns the first three requests of a seek to a seek point. */
export async function listSeekRequests(driver, { quality }) {
  await driver.openFilm(quality);
  await driver.page.$eval("video", (video) => {
    const fetchPlain = window.fetch;
    window.requests = [];
    window.fetch = (url, options) => {
      window.requests.push(url);
      return fetchPlain(url, options);
    };
    video.addEventListener("seeking", () => (window.requests = []), { capture: true });
    video.currentTime = 72.001;
  });
  await driver.waitForPlayback(72);
  const urls = await driver.page.evaluate(() => window.requests.slice(0, 3));
  return urls.map((url) => /(playhead$)|[^/]+(?=\/\d+\.m4s)/.exec(url)[0]);
}

export async function seekExactly(driver, { quality, keyframe_times_s }) {
  const { page } = driver;
  await driver.openFilm(quality);
  await page.keyboard.press("k");
  // Inside long keyframe intervals, just before a keyframe, on one, and back into a range that was buffered earlier.
  for (const targetS of [
    79.3,
    54.52,
    keyframe_times_s.at(-2) - 0.05,
    keyframe_times_s[12] - 0.2,
    keyframe_times_s[8],
    80.1,
    8.9,
  ]) {
    const runSeek = () => driver.seekExactly(targetS);
    assert.ok(Math.abs((await seekAndCheckPicture(driver, runSeek)) - targetS) < 1e-3);
    await page.keyboard.press("k");
    await driver.waitForPlayback(targetS);
    await page.keyboard.press("k");
  }
}

/** Plays until the segments that are presented have `height`, and checks that the buffer never ran out meanwhile. */
async function switchWithoutFreeze(driver, height, runSwitch) {
  await driver.fillBuffer(20);
  await driver.waitForPlayback(await driver.getPositionS());
  const statementCount = driver.statements.length;
  await runSwitch();
  const frames = await driver.waitForHeight(height);
  assert.deepEqual(
    driver.statements.slice(statementCount).filter(({ state }) => state === "waiting"),
    [],
  );
  // A busy machine drops single frames, whereas a decoder that waits for a keyframe drops seconds.
  const steps = frames.slice(1).map(({ number }, index) => number - frames[index].number);
  assert.ok(Math.min(...steps) >= 0 && Math.max(...steps) < FRAME_RATE, `frame steps: ${steps}`);
}

export async function switchToAndFromSource(driver, { keyframe_times_s }) {
  await driver.openFilm("Auto");
  await driver.waitForText("Original", ".rendition");
  assert.ok(driver.segmentUrls.every((url) => SEGMENT_PATH_PATTERN.exec(url)[1] === "source"));
  await switchWithoutFreeze(driver, 360, () => driver.selectMenuItem("Quality", "360p"));
  await switchWithoutFreeze(driver, 480, () => driver.selectMenuItem("Quality", "Original"));
  const takeoverS = driver.statements.findLast(({ needed_from_s }) => needed_from_s).needed_from_s;
  assert.ok(
    keyframe_times_s.some((timeS) => Math.abs(timeS - takeoverS) < 0.002),
    `took over at ${takeoverS} s`,
  );
}

/** The renditions have different timescales, and reordered frames make segments of the source begin late. */
export async function keepTimestampsAcrossSwitches(driver) {
  await driver.openFilm("360p");
  await driver.page.keyboard.press("k");
  for (const [quality, positionS] of [
    ["360p", 100.02],
    ["Original", 17.52],
    ["360p", 70.02],
    ["Original", 31.02],
  ]) {
    await driver.selectMenuItem("Quality", quality);
    await seekAndCheckPicture(driver, () => driver.seekExactly(positionS));
  }
}

/** `error` is the refusal of every segment of 360p. */
export async function surviveRefusedSwitch(driver, { error }) {
  await driver.openFilm("Original");
  const details = error === "over_capacity" ? { available_renditions: [] } : {};
  await driver.mockReplies(/360p\/\d+\.m4s/, 503, () => ({ error, retryable: true, message: error, ...details }));
  await switchWithoutFreeze(driver, 480, async () => {
    const bufferedEndS = await driver.page.$eval("video", ({ buffered }) => buffered.end(0));
    await driver.seekExactly(bufferedEndS - 12);
    await sleepFor(500);
    await driver.selectMenuItem("Quality", "360p");
    await driver.page.waitForFunction((endS) => document.querySelector("video").currentTime > endS, {}, bufferedEndS);
    await driver.takeFrames();
  });
}

export async function leaveSlowEncoder(driver, { quality, offer }) {
  await driver.page.evaluateOnNewDocument(hideSourceCodec);
  const isLate = ({ pathname }) => Number(/480p\/(\d+)/.exec(pathname)?.[1]) > 1;
  await driver.mockReplies(
    /\.m4s/,
    503,
    (url) => isLate(url) && { error: "hold_timeout", retryable: true, message: "" },
  );
  await driver.mockReplies(/\/status$/, 200, () => ({
    reason: "encoding",
    peer_count: 8,
    throughput_ratio: 4,
    ...offer,
  }));
  await driver.openFilm(quality);
  await driver.waitForHeight(360);
}

/** Runs in the page. The film's own video is the only one in the Main profile. */
function hideSourceCodec() {
  const { isTypeSupported } = MediaSource;
  MediaSource.isTypeSupported = (type) => !/avc1\.4d/i.test(type) && isTypeSupported(type);
}

/** Returns the names in the quality menu, and the rendition that plays. */
export async function playSourceIfDecodable(driver) {
  await driver.openFilm("Auto");
  await driver.seekAndPlay(6);
  await driver.pressControl("Quality");
  await driver.page.waitForSelector("[role=menu]");
  return [await driver.listTexts("[role=menu] bdi"), ...(await driver.listTexts(".rendition"))];
}

export async function leaveUndecodableSource(driver) {
  await driver.openFilm("Auto");
  await driver.waitForText("Original", ".rendition");
  await driver.changeReplies(/source\/\d+\.m4s/, (_, body) => body.fill(0xff, body.indexOf("mdat") + 4));
  await driver.seekAndPlay(8);
  await driver.showControls();
  await driver.waitForText("0p", ".rendition");
}

export async function seekToEnd(driver, { quality }) {
  const { page } = driver;
  const holdRightArrow = async () => {
    for (let count = 0; count < 20; count += 1) {
      await page.keyboard.press("ArrowRight");
    }
  };
  await driver.openFilm(quality);
  const seekWhilePaused = async () => {
    await page.keyboard.press("k");
    await page.$eval("video", (video) => (video.currentTime = video.duration));
  };
  for (const runSeek of [() => driver.clickSeekBar(1), holdRightArrow, seekWhilePaused]) {
    await runSeek();
    await driver.waitForText("2:00 / 2:00");
    await driver.takeFrames();
    await driver.press("button::-p-text(Watch again)");
    await driver.waitForPlayback(0);
  }
}

export async function replacePendingSeek(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await page.keyboard.press("k");
  await page.evaluate(() => {
    // Two seek points lie within 2 s of this position, so the page must ask the host.
    const input = document.querySelector(".seek-bar input");
    input.value = 31.5 + 50.25;
    input.dispatchEvent(new Event("input"));
  });
  const query = page.waitForResponse((response) => response.url().includes("/seek-point"));
  await page.evaluate(() => {
    document.querySelector(".seek-bar input").dispatchEvent(new Event("change"));
    document.querySelector("video").currentTime = 55;
  });
  await query;
  await page.keyboard.press("k");
  await driver.waitForPlayback(55);
}

/** Runs in the page, which then gets nine tenths of each segment of 360p, and no further byte. */
function truncateSegments() {
  const fetchWhole = window.fetch;
  window.fetch = async (url, options) => {
    const response = await fetchWhole(url, options);
    if (!response.ok || !/360p\/\d+\.m4s/.test(url)) {
      return response;
    }
    const bytes = new Uint8Array(await response.arrayBuffer());
    const body = new ReadableStream({ start: (stream) => stream.enqueue(bytes.slice(0, 0.9 * bytes.length)) });
    return new Response(body, response);
  };
}

export async function playPartialSegment(driver) {
  await driver.openFilm("Original");
  await driver.fillBuffer(20);
  await driver.page.keyboard.press("k");
  await driver.page.evaluate(truncateSegments);
  await driver.selectMenuItem("Quality", "360p");
  await driver.page.waitForFunction(() => {
    const { buffered, currentTime } = document.querySelector("video");
    return buffered.end(buffered.length - 1) < currentTime + 10;
  });
  await driver.page.keyboard.press("k");
  await driver.page.waitForFunction(() => window.presentedFrames.filter(({ height }) => height === 360).length > 3);
  await driver.seekExactly(72.01);
  await driver.page.waitForFunction(() => window.presentedFrames.filter(({ mediaTime }) => mediaTime > 72).length > 3);
}

/** The keyframe before 81 s is at 72 s. */
export async function startWithTranscode(driver) {
  await driver.limitBandwidth(8e6);
  await driver.openFilm("Auto");
  await driver.waitForText("Original", ".rendition");
  const segment = driver.page.waitForResponse((response) => /(p|\/source)\/[4-9]\d\.m4s/.test(response.url()));
  await driver.seekExactly(79);
  assert.match((await segment).url(), /0p\//);
  await driver.waitForPlayback(79);
  await driver.page.waitForFunction(() => document.querySelector(".rendition").textContent === "Original");
}

/** The segments after the seek state a size of 4 MB, which would take 4 s. */
export async function avoidBitRatePeak(driver) {
  await driver.limitBandwidth(8e6);
  await driver.openFilm("Auto");
  await driver.waitForText("Original", ".rendition");
  await driver.page.evaluate(() => {
    const fetchPlain = window.fetch;
    window.fetch = async (url, options) => {
      const response = await fetchPlain(url, options);
      const isPeak = response.ok && /source\/[4-9]\d\.m4s/.test(url);
      return isPeak ? new Response(response.body, { headers: { "Content-Length": 4e6 } }) : response;
    };
  });
  const segment = driver.page.waitForResponse((response) => response.ok() && /0p\/\d+\.m4s/.test(response.url()));
  await driver.seekExactly(72.001);
  await segment;
  await driver.waitForPlayback(72);
}

/** The keyframe interval from 11.5 s on cannot be shown. */
export async function leaveRefusedSource(driver, { signal }) {
  const pattern = /source\/7\.m4s/;
  await (signal === "skip"
    ? driver.changeReplies(pattern, (_, body) => Buffer.concat([Buffer.from("\0\0\0\x08skip"), body]))
    : driver.mockReplies(pattern, 422, () => ({ error: "source_damaged", retryable: false, message: "" })));
  await driver.openFilm("Original");
  await driver.seekExactly(9);
  await driver.waitForPlayback(13);
  assert.match(await driver.page.$eval(".rendition", ({ textContent }) => textContent), /0p$/);
  assert.equal(await driver.page.evaluate(() => window.loadCount), 1);
}

/** Every segment from the seek on is an empty box, which a browser accepts. */
export async function giveUpWithoutProgress(driver) {
  await driver.openFilm("Original");
  const paths = [];
  await driver.changeReplies(SEGMENT_PATH_PATTERN, (url) => {
    paths.push(SEGMENT_PATH_PATTERN.exec(url).slice(1).join("/"));
    return Buffer.from("\0\0\0\x08free");
  });
  await driver.seekExactly(60.3);
  await driver.waitForText("This browser could not play the film");
  const renditions = [...new Set(paths.map((path) => path.split("/")[0]))];
  assert.ok(renditions[0] === "source" && renditions.length > 1, `tried ${renditions}`);
  assert.ok(
    paths.every((path) => paths.filter((other) => other === path).length <= 3),
    `requested ${paths}`,
  );
}
