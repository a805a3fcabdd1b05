/** A site that embeds the library. It runs the scripts of tests/system/harness/embedding_page.py in any browser. */
import { fetchFilm, Player } from "../../src/library/index.ts";
import { isAudible } from "./tone.js";

const FRAME_RATE = 24;
const TIMEOUT_S = 60;

const video = document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, width: 480 }));
const pageErrors = [];
let loadCount = 0;
let analyser;
addEventListener("error", ({ message }) => pageErrors.push(message));
addEventListener("unhandledrejection", ({ reason }) => pageErrors.push(String(reason)));
video.addEventListener("loadstart", () => (loadCount += 1));

function sleepFor(durationS) {
  return new Promise((resolve) => setTimeout(resolve, 1000 * durationS));
}

/** Returns the time of the frame whose number the 16 blocks along the picture's top edge encode. */
function readPictureS() {
  const context = Object.assign(document.createElement("canvas"), { width: 160, height: 180 }).getContext("2d");
  context.drawImage(video, 0, 0, 160, 180);
  const { data } = context.getImageData(0, 1, 160, 1);
  const bits = Array.from({ length: 16 }, (_, bit) => (data[4 * (10 * bit + 5)] > 127 ? 2 ** bit : 0));
  return bits.reduce((sum, bit) => sum + bit) / FRAME_RATE;
}

function describePlayer() {
  const { state, positionS, bufferedEndS, rendition, refusal, failure } = window.player.getStatus();
  return { state, positionS, bufferedEndS, rendition, refusal: refusal?.code, failure: failure?.body, loadCount };
}

async function waitUntil(predicate) {
  const deadlineMs = performance.now() + 1000 * TIMEOUT_S;
  while (!predicate(window.player.getStatus())) {
    if (performance.now() > deadlineMs || window.player.getStatus().failure) {
      throw new Error(`${predicate} stayed false: ${JSON.stringify(describePlayer())}`);
    }
    await sleepFor(0.02);
  }
}

/** Waits until the position has moved on from `startS` with its own picture. */
function waitForPlayback(startS) {
  const isNear = (timeS, expectedS, toleranceS) => Math.abs(timeS - expectedS) < toleranceS;
  return waitUntil(
    () =>
      !video.seeking && isNear(video.currentTime, startS + 4.5, 4) && isNear(readPictureS(), video.currentTime, 0.5),
  );
}

/** WebKitGTK cannot record a video element, so its sound passes an analyser. */
function createAnalyser() {
  const context = new AudioContext();
  const node = context.createMediaElementSource(video).connect(new AnalyserNode(context, { smoothingTimeConstant: 0 }));
  node.connect(context.destination);
  video.muted = false;
  return node;
}

async function hasTone(expectedHz) {
  if (video.captureStream ?? video.mozCaptureStream) {
    return isAudible(expectedHz);
  }
  analyser ??= createAnalyser();
  await sleepFor(1);
  const levels = new Float32Array(analyser.frequencyBinCount);
  analyser.getFloatFrequencyData(levels);
  const peakHz = (levels.indexOf(Math.max(...levels)) * analyser.context.sampleRate) / analyser.fftSize;
  return Math.abs(peakHz / expectedHz - 1) < 0.1;
}

/** A pause or a new source may interrupt play(). Any other rejection is an error of the page. */
function startPlayback() {
  video.play().catch((error) => error.name === "AbortError" || pageErrors.push(String(error)));
}

async function startPlayer(options) {
  const { serverUrl, token, filmId } = window.settings;
  window.player = new Player(video, { serverUrl, token, film: await fetchFilm(serverUrl, token, filmId), ...options });
  startPlayback();
}

async function runScript(script) {
  try {
    const value = await runScript.constructor(script)();
    return pageErrors.length > 0 ? { error: pageErrors.join("\n") } : { value };
  } catch (error) {
    return { error: String(error) };
  }
}

Object.assign(window, {
  video,
  sleepFor,
  readPictureS,
  describePlayer,
  waitUntil,
  waitForPlayback,
  startPlayback,
  startPlayer,
  hasTone,
});
for (let reply = null; ;) {
  const script = await (await fetch("/script", { method: "POST", body: JSON.stringify(reply) })).text();
  reply = script ? await runScript(script) : null;
}
