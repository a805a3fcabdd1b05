/** The browser side of tests/system/browser/test_subtitle_display.py. */
import assert from "node:assert/strict";

export async function followAudioLanguage(driver) {
  await driver.openFilmPage();
  await driver.waitForSubtitle("Forced eng");
  await driver.selectMenuItem("Audio", "French");
  await driver.waitForSubtitle("Forced fre");
  await driver.selectMenuItem("Subtitles", "Off");
  await driver.selectMenuItem("Audio", "English");
  await driver.waitForPlayback(await driver.getPositionS());
  await driver.waitForSubtitle("");
}

export async function showCuesOnce(driver) {
  const refusals = [{ error: "limit_exceeded", retryable: false, message: "" }];
  await driver.mockReplies(/\/42\.vtt/, 429, () => refusals.pop());
  await driver.openFilm("Original");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.selectMenuItem("Quality", "360p");
  await driver.waitForHeight(360);
  const retry = driver.page.waitForResponse((response) => response.ok() && response.url().includes("/42.vtt"));
  await driver.page.keyboard.press("k");
  await driver.seekExactly(85);
  await retry;
  await driver.waitForSubtitle("Subtitle from 80 s");
  await driver.seekExactly(5);
  await driver.waitForSubtitle("Subtitle from 0 s");
  const texts = await driver.page.$eval("video", ({ textTracks }) => [...textTracks[0].cues].map(({ text }) => text));
  assert.deepEqual(texts, [...new Set(texts)]);
}

/** The picture of the seek never arrives, so the cue cannot have waited for it. */
export async function loadCuesBesidePicture(driver) {
  await driver.openFilm("Original");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.waitForSubtitle("Subtitle from 0 s");
  await driver.mockReplies(/source\/[4-9]\d\.m4s/, 503, () => ({
    error: "hold_timeout",
    retryable: true,
    message: "",
  }));
  await driver.seekExactly(94);
  await driver.page.waitForFunction(() =>
    [...document.querySelector("video").textTracks[0].cues].some(({ text }) => text === "Subtitle from 80 s"),
  );
}

/** Returns the bounds of the pixels of a screenshot of the video that have the given colour, as shares of its size. */
async function findColorBounds(driver, color) {
  const image = await (await driver.page.$("video")).screenshot({ encoding: "base64" });
  const findBounds = async (base64, expected) => {
    const bitmap = await createImageBitmap(new Blob([Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0))]));
    const { width, height } = bitmap;
    const context = new OffscreenCanvas(width, height).getContext("2d");
    context.drawImage(bitmap, 0, 0);
    const { data } = context.getImageData(0, 0, width, height);
    const bounds = { left: 1, top: 1, right: 0, bottom: 0 };
    for (let index = 0; index < width * height; index += 1) {
      if (expected.every((value, channel) => Math.abs(data[4 * index + channel] - value) < 60)) {
        const [x, y] = [(index % width) / width, Math.floor(index / width) / height];
        Object.assign(bounds, { left: Math.min(bounds.left, x), right: Math.max(bounds.right, x) });
        Object.assign(bounds, { top: Math.min(bounds.top, y), bottom: y });
      }
    }
    return bounds;
  };
  return driver.page.evaluate(findBounds, image, color);
}

/** Waits until a screenshot has the given colour, and the controls have not shrunk the ASS canvas during it. */
async function waitForAssBounds(driver, color) {
  const { page } = driver;
  for (;;) {
    const canvas = await page.waitForSelector(".stage.idle canvas");
    await page.waitForFunction((element) => element.getAnimations().length === 0, {}, canvas);
    await canvas.evaluate((element) => {
      window.wasScaled = getComputedStyle(element).scale !== "none";
      element.ontransitionrun = () => (window.wasScaled = true);
    });
    const bounds = await findColorBounds(driver, color);
    if (bounds.right > 0 && !(await page.evaluate(() => window.wasScaled))) {
      return bounds;
    }
    assert.ok(await page.$eval("video", ({ ended }) => !ended), `the colour ${color} was never drawn`);
  }
}

/** The film is grey. Returns the bounds of its green dialogue and of its red sign. */
export async function drawAssScript(driver) {
  const { page } = driver;
  const paths = [];
  page.on("request", (request) => paths.push(request.url()));
  await driver.openFilmPage();
  await page.waitForFunction(() => window.presentedFrames.length > 0);
  assert.ok(!paths.some((path) => /ass_|wasm/.test(path)), "libass was loaded before it was needed");
  await driver.slowDownPlayback();
  await driver.selectMenuItem("Subtitles", "English");
  const bounds = {
    dialogue: await waitForAssBounds(driver, [0, 255, 0]),
    sign: await waitForAssBounds(driver, [255, 0, 0]),
  };
  await driver.waitForSubtitle("");
  await driver.saveScreenshot("ass");
  await driver.selectMenuItem("Subtitles", "Japanese");
  await driver.waitForSubtitle("東京");
  await page.waitForSelector("canvas", { hidden: true });
  await driver.waitForSubtitle("東京");
  return bounds;
}

/** WebKitGTK without compositing never calls a frame callback. */
export async function drawAssWithoutFrameCallbacks(driver) {
  const { page } = driver;
  await driver.openFilmPage();
  await page.waitForFunction(() => window.presentedFrames.length > 0);
  await page.evaluate(() => {
    document.querySelector("video").requestVideoFrameCallback = () => 0;
  });
  await driver.selectMenuItem("Subtitles", "English");
  await page.waitForSelector(".stage.idle canvas");
  await page.waitForFunction(() => document.querySelector("video").currentTime > 10);
  while (!((await findColorBounds(driver, [255, 0, 0])).right > 0)) {
    assert.ok(await page.evaluate(() => !document.querySelector("video").ended), "the line was never drawn");
  }
}

/** Runs in the page. Delays the messages to libass's worker from the first event on, as a shortage of CPU does. */
function delayFirstEvent() {
  const { postMessage } = Worker.prototype;
  let delay;
  Worker.prototype.postMessage = function (...parameters) {
    if (JSON.stringify(parameters[0]).includes("processChunk")) {
      delay ??= new Promise((resolve) => setTimeout(resolve, 2000)).then(() => (window.unblockTimeMs = Date.now()));
    }
    const sendMessage = () => postMessage.apply(this, parameters);
    return delay ? void delay.then(sendMessage) : sendMessage();
  };
}

export async function keepCuesUntilAssIsDrawn(driver) {
  const { page } = driver;
  await driver.openFilmPage();
  await driver.waitForPlayback(0);
  await driver.slowDownPlayback();
  await page.evaluate(delayFirstEvent);
  await page.evaluate(() => {
    const { removeCue } = TextTrack.prototype;
    TextTrack.prototype.removeCue = function (cue) {
      removeCue.call(this, cue);
      // The page also removes a cue and adds it again to raise it.
      queueMicrotask(() => cue.track || (window.removalTimeMs ??= Date.now()));
    };
  });
  await driver.selectMenuItem("Subtitles", "English");
  await page.waitForFunction(() => window.unblockTimeMs && window.removalTimeMs);
  const gapMs = await page.evaluate(() => window.unblockTimeMs - window.removalTimeMs);
  assert.ok(gapMs <= 0, `no subtitle was shown for ${gapMs} ms`);
}

export async function raiseCues(driver) {
  const { page } = driver;
  await driver.openFilmPage();
  await driver.waitForSubtitle("Forced eng");
  await page.evaluate(() => {
    const sheet = new CSSStyleSheet();
    sheet.replaceSync("video::cue { background: #ff00ff !important; color: #ff00ff } .controls { background: none }");
    document.adoptedStyleSheets = [sheet];
  });
  await driver.pressControl("Pause");
  await page.waitForFunction(() => document.querySelector("video").textTracks[1].activeCues[0]?.line < 0);
  const [video, seekBar] = await Promise.all(
    ["video", ".seek-bar"].map(async (name) => (await page.$(name)).boundingBox()),
  );
  const { top, bottom } = await findColorBounds(driver, [255, 0, 255]);
  await driver.saveScreenshot("raised");
  assert.ok(
    top < bottom && video.y + bottom * video.height <= seekBar.y + seekBar.height / 4,
    `the cue spans ${top} to ${bottom}`,
  );
}

export async function explainPlainAss(driver) {
  await driver.mockReplies(/ass_renderer\.js/, 503, () => ({}));
  await driver.openFilmPage();
  await driver.waitForPlayback(0);
  await driver.selectMenuItem("Subtitles", "English");
  await driver.waitForText("show as plain text", ".notice");
  await driver.waitForSubtitle("Line");
}

/** The film's font has Georgian characters, but no Arabic ones. Returns the bounds of the Georgian track's red sign. */
export async function drawWithAttachedFont(driver) {
  const { page } = driver;
  await driver.openFilmPage();
  await driver.waitForPlayback(0);
  const selectTrack = async (language) => {
    const fonts = page.waitForResponse((response) => response.url().includes("/fonts") && response.ok());
    await driver.selectMenuItem("Subtitles", language);
    await fonts;
  };
  await selectTrack("Arabic");
  await page.waitForSelector("canvas", { hidden: true });
  await driver.waitForSubtitle("مرحبا");
  await selectTrack("Georgian");
  const bounds = await waitForAssBounds(driver, [255, 0, 0]);
  await driver.waitForSubtitle("");
  return bounds;
}
