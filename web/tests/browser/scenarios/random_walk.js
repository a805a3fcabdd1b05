/** The browser side of tests/system/browser/test_random_walk.py. */
import assert from "node:assert/strict";
import { setTimeout as sleepFor } from "node:timers/promises";

import { FRAME_RATE } from "../driver.js";

/** The bound on each wait. It is meant to catch a hang, also on two busy cores. */
const PROGRESS_TIMEOUT_MS = 40_000;
/** The tolerance of a skip. That of the seek bar is less. */
const SEEK_TOLERANCE_S = 5;

function createRandom(seed) {
  let state = seed;
  const drawShare = () => (state = (state * 48_271) % 2_147_483_647) / 2_147_483_647;
  // The first results of a small seed are small.
  [1, 2].forEach(drawShare);
  return { drawShare, drawItem: (items) => items[Math.floor(drawShare() * items.length)] };
}

/** Runs in the page. Returns a truthy value once the film has ended, or the picture is that of the position and moves. */
function hasRightPicture(frameRate, isFirefox) {
  const video = document.querySelector("video");
  const shownS = document.querySelector(".seek-bar input")?.valueAsNumber;
  if (video.ended) {
    return Math.abs(shownS - video.duration) < 0.5;
  }
  if (
    video.seeking ||
    video.readyState < HTMLMediaElement.HAVE_CURRENT_DATA ||
    Math.abs(shownS - video.currentTime) > 1
  ) {
    window.presentedFrames.length = 0;
    return false;
  }
  const frames = window.presentedFrames.slice(-12);
  const isMoving = frames.length === 12 && frames[11].number > frames[0].number;
  // A pause stops the clock and the picture at slightly different times.
  const toleranceS = isFirefox ? 0.5 : 0.2;
  return (
    (video.paused || isMoving) && Math.abs(window.readShownFrame().number / frameRate - video.currentTime) < toleranceS
  );
}

/** Runs in the page. Makes a pause() that no key press has caused an error of the page. */
function reportUnrequestedPauses() {
  const { pause } = HTMLMediaElement.prototype;
  HTMLMediaElement.prototype.pause = function () {
    if (window.event?.type !== "keydown") {
      reportError(new Error(`pause() was called during the event ${window.event?.type}; expected keydown`));
    }
    pause.call(this);
  };
}

/** Runs in the page. Only the walk's own pause or the film's end may interrupt play(). */
function resumePlayback(video) {
  if (!video.ended) {
    video.play().catch((error) => (error.name === "AbortError" && video.paused) || Promise.reject(error));
  }
}

/** Each action returns the position that it asks for, if any. */
function listActions(driver, { drawItem, drawShare }, { duration_s, qualities, swarm_pid, host_pids }) {
  const { page } = driver;
  const clickSeekBar = async (share) => {
    await driver.clickSeekBar(share);
    return share * duration_s;
  };
  const livingUrls = new Set(Object.keys(host_pids));
  return {
    seek: () => clickSeekBar(drawShare()),
    seekToEdge: () => clickSeekBar(drawItem([0, 0.99, 1])),
    seekElement: () => driver.seekExactly(drawItem([drawShare(), drawShare(), 1]) * duration_s),
    skip: async () => {
      const label = drawItem(["Back 10 seconds", "Forward 10 seconds"]);
      for (let count = drawItem([1, 3, 6]); count > 0; count -= 1) {
        await driver.pressControl(label);
      }
    },
    switchQuality: () => driver.selectMenuItem("Quality", drawItem(qualities)),
    switchAudio: () => driver.selectMenuItem("Audio", drawItem(["English", "French"])),
    switchSubtitles: () => driver.selectMenuItem("Subtitles", drawItem(["English", "Off"])),
    pause: () => page.keyboard.press("k"),
    stopSwarm: () => {
      process.kill(swarm_pid, "SIGSTOP");
      void sleepFor(3000).then(() => process.kill(swarm_pid, "SIGCONT"));
    },
    killHost: () => {
      const servingUrl = new URL(driver.segmentUrls.at(-1) ?? page.url()).origin;
      if (livingUrls.size === 3 && livingUrls.delete(servingUrl)) {
        process.kill(host_pids[servingUrl], "SIGKILL");
      }
    },
  };
}

/** Runs every action once per round in a random order, some in bursts that interrupt each other. */
export async function walkRandomly(driver, parameters) {
  const { page } = driver;
  const random = createRandom(parameters.seed);
  const actions = listActions(driver, random, parameters);
  const isFirefox = parameters.browser !== "chromium";
  await page.evaluateOnNewDocument(reportUnrequestedPauses);
  await driver.openFilmPage();
  await page.waitForSelector(".controls");
  const names = Array.from({ length: parameters.round_count }, () => ["seek", ...Object.keys(actions)])
    .flat()
    .map((name) => [random.drawShare(), name])
    .sort(([left], [right]) => left - right)
    .map(([, name]) => name);
  for (const [index, name] of names.entries()) {
    const startMs = performance.now();
    const targetS = await actions[name]();
    console.error(`action ${index}: ${name} ${targetS ?? ""}`);
    if (index + 1 < names.length && random.drawShare() < 0.3) {
      await sleepFor(random.drawItem([0, 50, 200]));
      continue;
    }
    await driver.takeFrames();
    await page.waitForFunction(hasRightPicture, { polling: 100, timeout: PROGRESS_TIMEOUT_MS }, FRAME_RATE, isFirefox);
    const offsetS = (await driver.getPositionS()) - (targetS ?? NaN);
    const playedS = (performance.now() - startMs) / 1000;
    assert.ok(!(offsetS < -SEEK_TOLERANCE_S || offsetS > SEEK_TOLERANCE_S + playedS), `${offsetS} s from the target`);
    const isWrong = ({ number, pictureTime }) => !isFirefox && number !== Math.round(pictureTime * FRAME_RATE);
    assert.deepEqual((await driver.takeFrames()).filter(isWrong), []);
    assert.deepEqual(await driver.listTexts(".failure"), []);
    // A film that has ended is paused, so most of a walk would otherwise be.
    if (random.drawShare() < 0.6) {
      await page.$eval("video", resumePlayback);
    }
  }
  assert.equal(await page.evaluate(() => window.loadCount), 1, "the player had to start anew");
}
