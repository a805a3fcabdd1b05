/** The browser side of the benchmarks in bench/. */
import { setTimeout as sleepFor } from "node:timers/promises";

import { FRAME_RATE } from "../driver.js";

/** For bench/player_benchmark.py. Returns the longest time between two frames from each action until it has shown. */
export async function measureFrameGaps(driver) {
  const results = [];
  const measureGap = async (cause, height, runAction) => {
    await driver.takeFrames();
    await runAction();
    const timesMs = (await driver.waitForHeight(height)).map((frame) => frame.expectedDisplayTime);
    const gapsMs = timesMs.slice(1).map((timeMs, index) => timeMs - timesMs[index]);
    results.push([cause, Math.round(Math.max(...gapsMs))]);
  };
  await driver.openFilm("720p");
  await measureGap("none", 720, () => sleepFor(5000));
  for (const height of [360, 480, 720]) {
    await measureGap("manual", height, () => driver.selectMenuItem("Quality", `${height}p`));
  }
  await measureGap("manual", 360, () => driver.selectMenuItem("Quality", "360p"));
  await measureGap("to source", 720, () => driver.selectMenuItem("Quality", "Original"));
  await measureGap("from source", 480, () => driver.selectMenuItem("Quality", "480p"));
  await measureGap("bandwidth", 720, () => driver.selectMenuItem("Quality", "Auto"));
  await measureGap("bandwidth", 360, () => driver.limitBandwidth(1.5e6));
  await measureGap("bandwidth", 720, () => driver.limitBandwidth(null));
  return results;
}

/** Returns the milliseconds from each action until the page shows its result. A search includes 150 ms of debounce. */
export async function measureFilmList(driver, { viewer_token, film_count, title }) {
  const durationsMs = {};
  const measureAction = async (name, expectedText, runAction) => {
    const startMs = performance.now();
    await runAction();
    await driver.waitForText(expectedText);
    (durationsMs[name] ??= []).push(performance.now() - startMs);
  };
  const searchTitle = async () => {
    await driver.page.focus("input[type=search]");
    await driver.page.keyboard.sendCharacter(title);
  };
  await measureAction("player page, load", `of ${film_count}`, () => driver.openPage(`/#token=${viewer_token}`));
  const pageSize = await driver.page.$$eval(".film-card", (cards) => cards.length);
  for (let offset = pageSize; offset < film_count; offset += pageSize) {
    await measureAction("player page, next page", `${offset + 1}–`, () => driver.page.click(".pager :last-child"));
  }
  await measureAction("player page, search", title, searchTitle);
  await measureAction("operator page, load", `of ${film_count}`, () => driver.openOperatorPage("library"));
  await measureAction("operator page, search", title, searchTitle);
  return durationsMs;
}

/** Runs in the page. Returns the milliseconds from the latest click until the picture moves, and those of its wait. */
async function readSeekTimes(frameRate) {
  const frames = window.presentedFrames.filter(({ mediaTime }) => Math.abs(mediaTime - window.targetS) < 3);
  const requests = performance.getEntriesByType("resource").filter(({ startTime }) => startTime >= window.clickedAtMs);
  const segments = requests.filter(
    ({ name, responseStatus }) => /(p|\/source)\/\d+\.m4s/.test(name) && responseStatus === 200,
  );
  const playlist = await (await fetch(segments.at(-1).name.replace(/\d+\.m4s.*/, "index.m3u8"))).text();
  let endS = 0;
  const index = [...playlist.matchAll(/#EXTINF:([\d.]+)/g)].findIndex(
    ([, text]) => (endS += Number(text)) > window.targetS,
  );
  const firstNumber = Math.floor(window.targetS * frameRate + 1e-3);
  const segment = segments.find(({ name }) => name.includes(`/${index}.m4s`));
  // A streamed response ends after the picture has begun to move.
  const arrivalMs = segment.name.includes("stream=true") ? segment.responseStart : segment.responseEnd;
  return {
    total_ms: frames.find(({ number }) => number > firstNumber).expectedDisplayTime - window.clickedAtMs,
    wait_ms: arrivalMs - requests.find(({ name }) => name.endsWith("/playhead")).startTime,
    position_s: window.targetS,
    frame_error: frames[0].number - firstNumber,
  };
}

/** For bench/player_benchmark.py. Clicks the seek bar at each of `shares`, none of which may be buffered. */
export async function measureSeeks(driver, { quality, shares }) {
  const { page } = driver;
  await driver.openFilm(quality);
  await page.$eval("video", (video) => {
    performance.setResourceTimingBufferSize(10_000);
    addEventListener("pointerdown", ({ timeStamp }) => (window.clickedAtMs = timeStamp), { capture: true });
    video.onseeking = () => (window.targetS = video.currentTime);
  });
  const results = [];
  for (const share of shares) {
    await page.evaluate(() => (window.targetS = undefined));
    await driver.clickSeekBar(share);
    const isPlaying = () =>
      window.presentedFrames.filter(({ mediaTime }) => Math.abs(mediaTime - window.targetS) < 3).length > 24;
    await page.waitForFunction(isPlaying, { polling: 200 });
    results.push(await page.evaluate(readSeekTimes, FRAME_RATE));
    await driver.waitForPlayback(await page.evaluate(() => window.targetS));
  }
  return results;
}
