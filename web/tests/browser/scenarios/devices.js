/** The browser side of tests/system/browser/test_other_devices.py. */
import assert from "node:assert/strict";
import { createRequire } from "node:module";

/** Runs in the page. An iPhone has ManagedMediaSource from iOS 17.1 on, and full screen only for a video element. */
function imitateIphone(hasManagedMediaSource) {
  window.safariCalls = [];
  if (hasManagedMediaSource) {
    window.ManagedMediaSource = class extends MediaSource {
      constructor() {
        super();
        window.managedMediaSource = this;
      }
    };
  }
  delete window.MediaSource;
  Object.defineProperty(document, "fullscreenEnabled", { value: undefined });
  for (const name of ["webkitEnterFullscreen", "webkitShowPlaybackTargetPicker"]) {
    HTMLVideoElement.prototype[name] = () => window.safariCalls.push(name);
  }
}

function readVideo(driver, name) {
  return driver.page.$eval("video", (video, key) => video[key], name);
}

export async function playOnIphone(driver) {
  const { page } = driver;
  await page.evaluateOnNewDocument(imitateIphone, true);
  await driver.openFilm("480p");
  assert.match(await readVideo(driver, "currentSrc"), /^blob:/);
  // The browser suspends loading to save power, and a seek must load nevertheless.
  await page.evaluate(() => (window.managedMediaSource.streaming = false));
  await driver.seekAndPlay(5);
  await driver.pressControl("Full screen");
  await driver.pressControl("Picture in picture");
  await page.waitForFunction(() => document.pictureInPictureElement);
  await driver.saveScreenshot("iphone");

  const positionS = await driver.getPositionS();
  await driver.pressControl("AirPlay");
  await page.waitForFunction(() => document.querySelector("video")?.currentSrc.includes("/master.m3u8"));
  await driver.takeFrames();
  const [firstFrame] = await driver.waitForPlayback(positionS);
  assert.ok(firstFrame.mediaTime >= positionS - 0.1, `continued at ${firstFrame.mediaTime} s, not ${positionS} s`);
  assert.equal(await readVideo(driver, "disableRemotePlayback"), false);
  const calls = await page.evaluate(() => window.safariCalls);
  assert.deepEqual(calls, ["webkitEnterFullscreen", "webkitShowPlaybackTargetPicker"]);
}

/** Runs in the page. Evicts a range as a ManagedMediaSource may under memory pressure. */
async function evictVideo(startS, endS) {
  const buffer = window.managedMediaSource.sourceBuffers[0];
  buffer.remove(startS, endS);
  await new Promise((resolve) => buffer.addEventListener("updateend", resolve));
  const removedRanges = { length: 1, start: () => startS, end: () => endS };
  buffer.dispatchEvent(Object.assign(new Event("bufferedchange"), { removedRanges }));
}

export async function reloadEvictedMedia(driver) {
  const { page } = driver;
  await page.evaluateOnNewDocument(imitateIphone, true);
  await driver.openFilm("360p");
  await page.keyboard.press("k");
  await driver.seekExactly(60);
  await page.waitForFunction(() => {
    const { buffered } = document.querySelector("video");
    return buffered.length > 0 && buffered.end(buffered.length - 1) > 89.9;
  });
  await page.evaluate(evictVideo, 62, 76);
  await page.keyboard.press("k");
  await driver.waitForPlayback(62);
  assert.equal(await page.evaluate(() => window.loadCount), 1);
}

/** Chromium's own HLS player stands in for Safari's. */
export async function playNatively(driver, { host_pids }) {
  await driver.page.evaluateOnNewDocument(imitateIphone, false);
  await driver.openFilm("480p");
  await driver.seekAndPlay(3);
  await driver.selectMenuItem("Quality", "360p");
  await driver.waitForHeight(360);
  assert.ok((await driver.getPositionS()) > 30, "the switch lost the position");
  assert.deepEqual(driver.statements, []);

  process.kill(host_pids[new URL(await readVideo(driver, "currentSrc")).origin], "SIGKILL");
  await driver.seekAndPlay(8);
}

export async function explainUnsupportedBrowser(driver) {
  await driver.page.evaluateOnNewDocument(imitateIphone, false);
  await driver.page.evaluateOnNewDocument(() => (HTMLMediaElement.prototype.canPlayType = () => ""));
  await driver.openFilmPage();
  await driver.waitForText("This browser cannot play films");
}

/** Returns the text, the link and the content of the .m3u file, for the default choice and then for each of `choices`. */
export async function getLinksForTv(driver, { position_s, choices }) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.seekExactly(position_s);
  await driver.press("button::-p-text(Play on another device)");
  const links = [];
  for (const choice of [undefined, ...choices]) {
    await (choice && page.select("dialog select", choice));
    const isNew = (previous) =>
      ![previous, ""].includes(document.querySelector("dialog [aria-label=Link]")?.value ?? "");
    await page.waitForFunction(isNew, {}, links.at(-1)?.url);
    await driver.press("button::-p-text(Copy link)");
    await driver.waitForText("Copied");
    await driver.saveScreenshot(`link-${choice ?? "default"}`);
    links.push({
      text: (await driver.listTexts("dialog"))[0],
      url: await page.$eval("dialog input", (input) => input.value),
      file: await (await fetch(await page.$eval("dialog a", (anchor) => anchor.href))).text(),
    });
  }
  assert.equal(await readVideo(driver, "paused"), true);
  return links;
}

async function startHlsJs(driver, playlistUrl) {
  const { page } = driver;
  await page.setBypassCSP(true);
  await driver.openPage("/");
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
  await page.evaluate((url) => {
    const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true }));
    // By default, hls.js ends a stall by skipping 0.1 s, which would also hide a gap in the media.
    const hls = new window.Hls({ nudgeOffset: 0 });
    hls.loadSource(url);
    hls.attachMedia(video);
  }, playlistUrl);
}

export async function playPlainLink(driver, { playlist_url, duration_s }) {
  await startHlsJs(driver, playlist_url);
  await driver.waitForPlayback(0);
  const targetS = duration_s - 8;
  for (const positionS of [80, 50, targetS]) {
    await driver.seekExactly(positionS);
    await driver.waitForPlayback(positionS);
  }
  // hls.js seeks over a segment that it could not load, which splits the played range.
  assert.deepEqual((await driver.waitForEnd()).at(-1), [targetS, duration_s]);
}

/** Plays from the start with hls.js, and returns the first presented frame whose number is at least `minimum_number`. */
export async function playPlainLinkToFrame(driver, { playlist_url, minimum_number }) {
  await startHlsJs(driver, playlist_url);
  const findFrame = (minimum) => window.presentedFrames.find(({ number }) => number >= minimum);
  return (await driver.page.waitForFunction(findFrame, { polling: 100 }, minimum_number)).jsonValue();
}

export async function useBothPages(driver, { server_url, title }) {
  await driver.openFilm("Auto");
  await driver.seekAndPlay(7);
  assert.ok(driver.segmentUrls.every((url) => url.startsWith(server_url)));
  const operator = await driver.openWindow();
  await operator.openOperatorPage();
  await operator.waitForText(title, ".film-panel");
}
