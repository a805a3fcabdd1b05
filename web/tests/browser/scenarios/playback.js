/** The browser side of tests/system/browser/test_playback.py, which starts the hosts and the swarm. */
import assert from "node:assert/strict";
import { setTimeout as sleepFor } from "node:timers/promises";

import { SEGMENT_PATH_PATTERN } from "../driver.js";

function getBaseUrl(driver) {
  return driver.segmentUrls.at(-1).replace(SEGMENT_PATH_PATTERN, "");
}

export async function playSeekAndSwitch(driver) {
  await driver.openFilm("480p");
  await driver.seekAndPlay(7);
  await driver.seekAndPlay(3);
  await driver.fillBuffer(10);
  // After a long pause, Chromium resumes with the frame at `currentTime`, which can precede the one that it has shown.
  await driver.waitForPlayback(await driver.getPositionS());
  await driver.selectMenuItem("Quality", "360p");
  const frames = await driver.waitForHeight(360);
  const framePairs = frames.slice(1).map((frame, index) => [frames[index], frame]);
  assert.deepEqual(
    framePairs.filter(([previous, next]) => next.number < previous.number),
    [],
  );
  const takeoverS = driver.statements.find(({ rendition }) => rendition === "360p")?.needed_from_s ?? 0;
  const indexes = driver.segmentUrls.flatMap((url) => /360p\/(\d+)/.exec(url)?.[1] ?? []);
  assert.ok(2 * Math.min(...indexes) >= takeoverS, `segments ${indexes} were requested for a switch at ${takeoverS} s`);
  await driver.waitForTone(440);
  await driver.selectMenuItem("Audio", "French");
  await driver.waitForTone(1000);
  await driver.selectMenuItem("Subtitles", "English");
  await driver.selectMenuItem("Chapters", "Second half");
  await driver.waitForSubtitle("Subtitle from 60 s");
  await driver.selectMenuItem("Subtitles", "Off");
  await driver.waitForSubtitle("");
}

/** The init segment of an abandoned rendition arrives while a segment of the current one is loading. */
export async function ignoreLateInitSegment(driver, { duration_s }) {
  const { page } = driver;
  await driver.openFilm("480p");
  const initDelivery = page
    .waitForRequest((request) => request.url().includes("/480p/42.m4s"))
    .then(() => sleepFor(1000));
  await page.setRequestInterception(true);
  const delayRequest = async (request) => {
    if (/\/360p\/(init|\d+)\./.test(request.url())) {
      await initDelivery;
    } else if (request.url().includes("/480p/42.m4s")) {
      await initDelivery;
      await sleepFor(1000);
    }
    await request.continue();
  };
  page.on("request", (request) => void delayRequest(request));
  const initRequest = page.waitForRequest((request) => request.url().includes("/360p/init.mp4"));
  await driver.selectMenuItem("Quality", "360p");
  await driver.seekExactly(0.5 * duration_s);
  await initRequest;
  await driver.selectMenuItem("Quality", "480p");
  await driver.seekExactly(0.7 * duration_s);
  await driver.waitForPlayback(0.7 * duration_s);
}

/** The first audio segment arrives, and the viewer seeks before the first video segment does. */
export async function seekBeforeFirstPicture(driver) {
  const refusal = { error: "hold_timeout", retryable: true, message: "not ready" };
  await driver.mockReplies(/(p|\/source)\/0\.m4s/, 503, () => refusal);
  const audioSegment = driver.page.waitForResponse(
    (response) => response.ok() && response.url().includes("audio-0-source/0."),
  );
  await driver.openFilmPage();
  await audioSegment;
  await sleepFor(500);
  await driver.seekAndPlay(5);
  await driver.waitForPlayback(64);
}

/** The first subtitle segment after a seek never arrives. */
export async function skipLateSubtitleSegment(driver) {
  const { page } = driver;
  await driver.openFilm("Original");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.waitForSubtitle("Subtitle from 0 s");
  await page.setRequestInterception(true);
  page.on("request", (request) => request.url().includes("/40.vtt") || request.continue());
  await driver.seekExactly(80);
  await driver.waitForSubtitle("Subtitle from 80 s");
  // A request that is not given up lasts 16 s.
  assert.ok((await driver.getPositionS()) < 94);
}

/** Returns the played ranges. */
export async function skipDamagedSegments(driver, { duration_s }) {
  const refusal = { error: "source_damaged", retryable: false, message: "damaged" };
  await driver.mockReplies(/\/5[67]\.m4s/, 422, () => refusal);
  await driver.openFilm("360p");
  await driver.seekExactly(duration_s - 10);
  return (await driver.waitForEnd()).slice(1);
}

/** The segments of `rendition` from 20 to 100 s are damaged, which is more than the buffer holds. */
export async function playThroughLongDamage(driver, { rendition, message, resume_s }) {
  const refusal = { error: "source_damaged", retryable: false, message: "damaged" };
  await driver.mockReplies(new RegExp(`${rendition}(-source)?/[1-4]\\d\\.m4s`), 422, () => refusal);
  if (rendition !== "audio-0") {
    // The skip must not wait for the sound that it skips.
    const timeout = { error: "hold_timeout", retryable: true, message: "not ready" };
    await driver.mockReplies(/audio-0(-source)?\/[2-4]\d\.m4s/, 503, () => timeout);
  }
  await driver.openFilm("360p");
  await driver.seekExactly(19);
  await driver.waitForText(message);
  await driver.waitForPlayback(resume_s);
  await driver.saveScreenshot(`damaged-${rendition}`);
  await driver.seekExactly(Math.max(98, await driver.getPositionS()));
  await driver.page.waitForSelector(".damage", { hidden: true });
  await driver.waitForTone(440);
  assert.equal(await driver.page.evaluate(() => window.loadCount), 1);
}

/** Kills the serving host and `killed_host_count` - 1 others. */
export async function surviveHostFailure(driver, { host_pids, killed_host_count }) {
  await driver.openFilm("360p");
  await driver.fillBuffer(10);
  const source = await driver.page.$eval("video", (video) => video.currentSrc);
  const servingUrl = new URL(getBaseUrl(driver)).origin;
  const killedUrls = [...new Set([servingUrl, ...Object.keys(host_pids)])].slice(0, killed_host_count);
  killedUrls.forEach((url) => process.kill(host_pids[url], "SIGKILL"));
  await driver.page.waitForResponse(
    (response) => response.ok() && SEGMENT_PATH_PATTERN.test(response.url()) && !response.url().startsWith(servingUrl),
  );
  await driver.waitForPlayback(await driver.getPositionS());
  const media = await driver.page.$eval("video", (video) => [video.currentSrc, Math.round(video.buffered.start(0))]);
  assert.deepEqual(media, [source, 0], "the buffer was discarded");
  await driver.seekAndPlay(8);
}

export async function surviveProfileMove(driver) {
  await driver.openFilm("360p");
  await driver.seekAndPlay(3);
  const source = await driver.page.$eval("video", (video) => video.currentSrc);
  const refusal = { error: "viewing_closed", retryable: false, message: "moved", reason: "profile_changed" };
  const oldUrl = getBaseUrl(driver);
  await driver.mockReplies(/viewings\//, 410, ({ href }) => href.startsWith(oldUrl) && refusal);
  await driver.page.waitForFunction((old) => document.querySelector("video").currentSrc !== old, {}, source);
  await driver.takeFrames();
  await driver.page.waitForFunction(() => window.presentedFrames.length > 0);
  const positionS = await driver.getPositionS();
  assert.ok(positionS > 33, `continued at ${positionS} s`);
  await driver.waitForPlayback(positionS);
}

export async function surviveSleepAndClose(driver, { viewing_expiry_s }) {
  await driver.openFilm("360p");
  await driver.page.keyboard.press("k");
  const session = await driver.page.createCDPSession();
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await sleepFor(2000 * viewing_expiry_s);
  const reply = await fetch(`${getBaseUrl(driver)}/360p/0.m4s?generation=${driver.statements.at(-1).generation}`);
  assert.equal((await reply.json()).error, "restate_required");
  await session.send("Debugger.disable");
  await driver.page.keyboard.press("k");
  await driver.seekAndPlay(5);

  const closedUrl = getBaseUrl(driver);
  assert.ok((await fetch(closedUrl, { method: "DELETE" })).ok);
  await driver.seekAndPlay(9);
  assert.notEqual(getBaseUrl(driver), closedUrl);
}

export async function adaptToBandwidth(driver) {
  await driver.openFilm("Auto");
  await driver.waitForHeight(480);
  await driver.limitBandwidth(1.2e6);
  await driver.page.waitForResponse((response) => /360p\/\d+\.m4s/.test(response.url()));
  await driver.seekAndPlay(4);
  await driver.waitForHeight(360);
  await driver.limitBandwidth(null);
  await driver.fillBuffer(20);
  await driver.waitForHeight(480);
}

export async function fallBackUnderOverload(driver) {
  const body = { error: "over_capacity", retryable: true, message: "no capacity", available_renditions: ["360p"] };
  await driver.mockReplies(/480p\/\d+\.m4s/, 503, () => body);
  await driver.openFilm("480p");
  await driver.waitForHeight(360);
}

/** Returns the played ranges, and the times of the presented frames. */
export async function playToEnd(driver) {
  await driver.openFilmPage();
  return [await driver.waitForEnd(), (await driver.takeFrames()).map(({ mediaTime }) => mediaTime)];
}

/** Unless `is_announced`, only the film tells of the move. The first requests for the film fail. */
export async function followProfileMoveWithErrors(driver, { is_announced, ...film }) {
  const { page } = driver;
  await driver.openFilm("360p");
  const oldUrl = getBaseUrl(driver);
  const closure = { error: "viewing_closed", retryable: false, reason: is_announced ? "profile_changed" : "expired" };
  let isFilmRefused = true;
  const refusal = page.waitForResponse((response) => response.url().endsWith(film.film_id));
  await driver.mockReplies(/films\/\w+$/, 503, () => isFilmRefused && { error: "host_unreachable", retryable: true });
  await driver.mockReplies(/films\/\w+$/, 200, () => !isFilmRefused && { ...film, profile: "new" });
  await driver.mockReplies(/viewings\//, 410, ({ href }) => href.startsWith(oldUrl) && closure);
  await refusal;
  await page.keyboard.press("8");
  isFilmRefused = false;
  await driver.waitForPlayback(94);
  assert.equal(await page.evaluate(() => window.loadCount), 2);
}

/** A takeover removes the buffered video and keeps the audio, with which Chromium plays on for 3 s. */
export async function leavePassedSegment(driver) {
  const { page } = driver;
  await driver.openFilm("Original");
  await driver.fillBuffer(25);
  await page.keyboard.press("k");
  const index = Math.floor((await driver.getPositionS()) / 2) + 5;
  const pattern = new RegExp(`360p/${index}\\.m4s`);
  await driver.mockReplies(pattern, 503, () => ({ error: "not_planned", retryable: true, message: "" }));
  const refusal = page.waitForResponse((response) => pattern.test(response.url()));
  await driver.selectMenuItem("Quality", "360p");
  await refusal;
  await page.keyboard.press("k");
  await driver.waitForPlayback(2 * index + 4);
}
