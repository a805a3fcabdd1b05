/** The browser side of bench/last_mile.py. It needs nothing of the page but its controls, so it runs on any release. */
import { setTimeout as sleepFor } from "node:timers/promises";

import { FRAME_RATE } from "../driver.js";

/** Runs in the page. Reading every picture would cost a core, so only the first after each action is read. */
function installRecorder() {
  Object.assign(window, { frames_: [], action: { trace: [] } });
  const beginAction = ({ timeStamp }) => (window.action = { timeMs: timeStamp, trace: [] });
  const addTrace = (name, ...timesMs) =>
    timesMs[0] > window.action.timeMs &&
    window.action.trace.length < 30 &&
    window.action.trace.push([name, ...timesMs.map((timeMs) => Math.round(timeMs - window.action.timeMs))].join(" "));
  for (const name of ["loadedmetadata", "seeking", "seeked", "waiting", "playing"]) {
    addEventListener(name, ({ timeStamp }) => addTrace(name, timeStamp), { capture: true });
  }
  addEventListener("pointerdown", beginAction, { capture: true });
  addEventListener("seeking", ({ target }) => (window.action.targetS ??= target.currentTime), { capture: true });
  const recordSegment = (entry) => {
    const { name, startTime, requestStart, responseStart, responseEnd, responseStatus, encodedBodySize } = entry;
    const path = name.replace(/.*\/[\w.-]{40,}|\?.*/g, "");
    addTrace(`${path} (${encodedBodySize} bytes)`, startTime, requestStart, responseStart, responseEnd);
    if (/(p|\/source)\/\d+\.m4s/.test(name) && responseStatus === 200 && startTime > window.action.timeMs) {
      window.action.segment ??= { startTime, responseStart, responseEnd };
    }
  };
  new PerformanceObserver((entries) => entries.getEntries().forEach(recordSegment)).observe({ type: "resource" });
  const recordFrames = (video) =>
    video.requestVideoFrameCallback((_, { mediaTime, expectedDisplayTime, height }) => {
      recordFrames(video);
      window.frames_.push({ mediaTime, timeMs: expectedDisplayTime, height });
      if (Math.abs(mediaTime - window.action.targetS) < 1 && video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA) {
        window.action.picture ??= window.readShownFrame();
      }
    });
  addEventListener("loadstart", ({ target }) => recordFrames(target), { capture: true });
}

/** Waits for `durationMs` of frames from the first for which `isResult` holds. Returns them, and those before. */
async function watchAction(driver, isResult, durationMs) {
  const readState = () => ({ ...window.action, frames: window.frames_.filter((f) => f.timeMs > window.action.timeMs) });
  for (const deadlineMs = performance.now() + 60_000; performance.now() < deadlineMs; await sleepFor(250)) {
    const action = await driver.page.evaluate(readState);
    const index = action.frames.findIndex((frame) => isResult(frame, action));
    const after = index < 0 ? [] : action.frames.slice(index);
    const moving = after.find(({ mediaTime }) => mediaTime > after[0].mediaTime);
    if (moving && after.at(-1).timeMs > moving.timeMs + durationMs) {
      await driver.page.evaluate(() => (window.frames_ = []));
      return { ...action, first: after[0], moving: after.slice(after.indexOf(moving)) };
    }
  }
  throw new Error("no moving picture within 60 s");
}

function findLongestGapMs(frames) {
  return Math.max(...frames.slice(1).map(({ timeMs }, index) => timeMs - frames[index].timeMs));
}

function describeStart({ timeMs, targetS = 0, first, moving, picture, segment, trace }) {
  return {
    request_ms: segment?.startTime - timeMs,
    first_byte_ms: segment?.responseStart - timeMs,
    last_byte_ms: segment?.responseEnd - timeMs,
    first_frame_ms: first.timeMs - timeMs,
    wait_ms: moving[0].timeMs - timeMs,
    gap_ms: findLongestGapMs(moving),
    position_s: targetS,
    height: moving[0].height,
    picture,
    trace,
  };
}

async function openList(driver, { viewer_token }) {
  await driver.page.evaluateOnNewDocument(installRecorder);
  await driver.openPage(`/#token=${viewer_token}`, { recordsFrames: false });
  await driver.page.waitForSelector(".film-card");
}

/** Chooses the film in the list, where it resumes near `positionS`. */
async function openFilm(driver, filmId, positionS, watchMs) {
  // An earlier release reads the first key, and this one prefers the second.
  await driver.page.evaluate(
    (id, timeS) =>
      [`playhead.v1.position.${id}`, `playhead.v2.position.${id}.`].forEach((key) => localStorage.setItem(key, timeS)),
    filmId,
    Math.floor(positionS),
  );
  await driver.press(".film-card");
  return watchAction(driver, ({ mediaTime }) => mediaTime > positionS - 17, watchMs);
}

/** Each action is `{kind, watch_ms}` with `position_s` for an open or a seek, or `quality` and `height` for a switch. */
export async function runActions(driver, parameters) {
  const results = [];
  await openList(driver, parameters);
  for (const { kind, position_s, quality, height, watch_ms } of parameters.actions) {
    if (kind === "open") {
      await driver.page.evaluate(() => (location.hash = ""));
      await sleepFor(1000);
      results.push(describeStart(await openFilm(driver, parameters.film_id, position_s, watch_ms)));
    } else if (kind === "seek") {
      await driver.clickSeekBar(position_s / parameters.duration_s);
      const isAtTarget = ({ mediaTime }, { targetS }) =>
        mediaTime > targetS - 1 / FRAME_RATE && mediaTime < targetS + 1;
      results.push(describeStart(await watchAction(driver, isAtTarget, watch_ms)));
    } else {
      await driver.selectMenuItem("Quality", quality);
      const { timeMs, first, frames, trace } = await watchAction(driver, (frame) => frame.height === height, watch_ms);
      results.push({ wait_ms: first.timeMs - timeMs, gap_ms: findLongestGapMs(frames), trace });
    }
  }
  return results;
}
