/** Drives the pages as a user does, and observes the decoded picture and sound of a numbered film. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { setTimeout as sleepFor } from "node:timers/promises";
import puppeteer from "puppeteer-core";

import { recordMediaEvents } from "./page_state.js";
import { isAudible } from "./tone.js";

export const FRAME_RATE = 24;
/** The page's tolerance in a film of up to 1,000 s. */
const SEEK_TOLERANCE_S = 2;
export const SEEK_THUMB_WIDTH = 14;
/** The pages ignore an earlier tap on another control at the same point. */
const DOUBLE_TAP_INTERVAL_MS = 400;
const TIMEOUT_MS = 90_000;
export const SEGMENT_PATH_PATTERN = /\/(\d+p|source)\/(\d+)\.m4s.*/;

export const VIEWPORTS = {
  desktop: { width: 1100, height: 780 },
  phone: { width: 375, height: 667, isMobile: true, hasTouch: true },
  landscape: { width: 667, height: 331, isMobile: true, hasTouch: true },
};

const LAUNCH_OPTIONS = {
  chromium: {
    browser: "chrome",
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-component-update",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
      "--autoplay-policy=no-user-gesture-required",
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
  },
  "firefox-esr": {
    browser: "firefox",
    extraPrefsFirefox: {
      "media.autoplay.default": 0,
      "network.dns.disabled": true,
      "network.trr.mode": 5,
      "network.captive-portal-service.enabled": false,
      "network.connectivity-service.enabled": false,
    },
  },
};

export function launchBrowser({ browser, device, server_url }) {
  return puppeteer.launch({
    ...LAUNCH_OPTIONS[browser],
    executablePath: execFileSync("which", [browser], { encoding: "utf8" }).trim(),
    // Firefox has no emulation of a phone but its size.
    defaultViewport: { ...VIEWPORTS[device], ...(browser !== "chromium" && { isMobile: false, hasTouch: false }) },
    // The certificate of a test is self-signed.
    acceptInsecureCerts: server_url.startsWith("https:"),
  });
}

/** Runs in the page. Records each presented frame with the number that its 16 blocks along the top edge encode. */
export function installFrameRecorder(recordsFrames) {
  window.presentedFrames = [];
  const context = new OffscreenCanvas(16, 1).getContext("2d", { willReadFrequently: true });
  const readFrameNumber = (frame) => {
    context.drawImage(frame, 0, 0, frame.displayWidth, 2, 0, 0, 16, 1);
    const { data } = context.getImageData(0, 0, 16, 1);
    return Array.from({ length: 16 }).reduce((number, _, bit) => number + (data[4 * bit] > 127 ? 2 ** bit : 0), 0);
  };
  window.readShownFrame = (video = document.querySelector("video")) => {
    const frame = new VideoFrame(video);
    const picture = { number: readFrameNumber(frame), pictureTime: frame.timestamp / 1e6 };
    frame.close();
    return picture;
  };
  const recordFrames = (video) =>
    video.requestVideoFrameCallback((_, { mediaTime, expectedDisplayTime, height }) => {
      recordFrames(video);
      if (video.readyState < HTMLMediaElement.HAVE_CURRENT_DATA) {
        return;
      }
      window.presentedFrames.push({ ...window.readShownFrame(video), mediaTime, expectedDisplayTime, height });
    });
  // The pictures of a plain link on another host can be read only with CORS.
  const enableCors = () => document.querySelector("video:not([crossorigin])")?.setAttribute("crossorigin", "anonymous");
  new MutationObserver(enableCors).observe(document, { childList: true, subtree: true });
  window.loadCount = 0;
  document.addEventListener("loadstart", () => (window.loadCount += 1), { capture: true });
  document.addEventListener("loadstart", ({ target }) => recordsFrames && recordFrames(target), { capture: true });
}

function hideCredentials(url) {
  return url.replace(/[\w.-]{40,}/g, "*");
}

export class Driver {
  pageErrors = [];
  /** The body of each statement, in Chromium. */
  statements = [];
  /** The URL of each video segment that was served. */
  segmentUrls = [];
  /** The answer to the page's prompts. */
  promptText;

  constructor(page, parameters) {
    this.page = page;
    this.parameters = parameters;
    page.setDefaultTimeout(TIMEOUT_MS);
    // Firefox reports a refused connection to another origin as an error of the page.
    page.on(
      "pageerror",
      (error) => error.message.includes("CORS request did not succeed") || this.pageErrors.push(error),
    );
    page.on(
      "requestfailed",
      (request) =>
        !request.response() &&
        console.error(process.uptime().toFixed(2), request.failure()?.errorText, hideCredentials(request.url())),
    );
    page.on("dialog", (dialog) => void dialog.accept(this.promptText));
    page.on("response", (response) => {
      const request = response.request();
      const body = parameters.browser === "chromium" && request.method() === "PUT" ? request.postData() : "";
      console.error(
        process.uptime().toFixed(2),
        response.status(),
        request.method(),
        hideCredentials(request.url()),
        body,
      );
      if (body) {
        this.statements.push(JSON.parse(body));
      } else if (response.ok() && SEGMENT_PATH_PATTERN.test(request.url())) {
        this.segmentUrls.push(request.url());
      }
    });
  }

  async openPage(path, { recordsFrames = true } = {}) {
    await this.page.evaluateOnNewDocument(installFrameRecorder, recordsFrames);
    await this.page.evaluateOnNewDocument(recordMediaEvents);
    await this.page.goto(this.parameters.server_url + path);
  }

  /** A window has its own storage, and a tab shares this one's. */
  async openWindow(isTab = false) {
    const context = isTab ? this.page.browserContext() : await this.page.browser().createBrowserContext();
    return Object.assign(new Driver(await context.newPage(), this.parameters), { pageErrors: this.pageErrors });
  }

  openFilmPage() {
    return this.openPage(`/#token=${this.parameters.viewer_token}&film=${this.parameters.film_id}`);
  }

  openOperatorPage(view = "activity") {
    return this.openPage(`/operator#token=${this.parameters.admin_token}&view=${view}`);
  }

  async openFilm(quality) {
    await this.openFilmPage();
    await this.selectMenuItem("Quality", quality);
    await this.waitForPlayback(0);
  }

  /** Taps on a phone, and clicks elsewhere. */
  async press(selector) {
    const element = await this.page.waitForSelector(selector, { visible: true });
    if (!this.page.viewport().hasTouch) {
      return element.click();
    }
    if (!(await element.isIntersectingViewport({ threshold: 1 }))) {
      await element.scrollIntoView();
    }
    const { x, y } = await element.clickablePoint();
    if (this.latestTap && Math.hypot(x - this.latestTap.x, y - this.latestTap.y) < 40) {
      await sleepFor(Math.max(this.latestTap.timeMs + DOUBLE_TAP_INTERVAL_MS - performance.now(), 0));
    }
    await element.tap();
    this.latestTap = { x, y, timeMs: performance.now() };
  }

  /** Presses at one point twice, 150 ms apart by the events' timestamps, however long `betweenPresses` takes. */
  async pressTwice({ x, y }, betweenPresses) {
    const session = await this.page.createCDPSession();
    const startS = Date.now() / 1000;
    const pressOnce = async (clickCount, timestamp) => {
      if (this.page.viewport().hasTouch) {
        await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x, y }], timestamp });
        await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
      } else {
        for (const type of ["mousePressed", "mouseReleased"]) {
          await session.send("Input.dispatchMouseEvent", { type, x, y, button: "left", clickCount, timestamp });
        }
      }
    };
    await pressOnce(1, startS);
    await betweenPresses();
    await pressOnce(2, startS + 0.15);
    await sleepFor(DOUBLE_TAP_INTERVAL_MS);
  }

  async showControls() {
    const box = await (await this.page.waitForSelector(".stage")).boundingBox();
    const [x, y] = [box.x + 20 + Math.random(), box.y + 20];
    await (this.page.viewport().hasTouch ? this.page.touchscreen.tap(x, y) : this.page.mouse.move(x, y));
    await this.page.waitForSelector(".controls", { visible: true });
  }

  /** Returns the result of `action`. The controls show until then, however long it takes. */
  async keepControlsShown(action) {
    await this.page.waitForSelector(".stage");
    const timer = await this.page.evaluate(() => {
      const event = new PointerEvent("pointermove", { pointerType: "mouse" });
      return setInterval(() => document.querySelector(".stage")?.dispatchEvent(event), 1000);
    });
    await this.showControls();
    const result = await action();
    await this.page.evaluate((id) => clearInterval(id), timer);
    return result;
  }

  pressControl(label) {
    return this.keepControlsShown(() => this.press(`.controls button[aria-label="${label}"]`));
  }

  /** The film then outlasts a scenario on an overloaded machine, and its encoder needs a quarter of the CPU time. */
  slowDownPlayback() {
    return this.page.$eval("video", (video) => (video.playbackRate = 0.25));
  }

  async clickSeekBar(share) {
    await this.showControls();
    const { x, y, width, height } = await (await this.page.$(".seek-bar")).boundingBox();
    const point = [x + SEEK_THUMB_WIDTH / 2 + share * (width - SEEK_THUMB_WIDTH), y + height / 2];
    await (this.page.viewport().hasTouch ? this.page.touchscreen.tap(...point) : this.page.mouse.click(...point));
  }

  async selectMenuItem(menu, item) {
    await this.pressControl(menu);
    await this.press(`[role="menu"] ::-p-text(${item})`);
  }

  waitForText(text, selector = "body") {
    const hasText = (expected, scope) => document.querySelector(scope)?.innerText.includes(expected);
    return this.page.waitForFunction(hasText, { polling: 20 }, text, selector);
  }

  listTexts(selector) {
    return this.page.$$eval(selector, (elements) => elements.map(({ innerText }) => innerText));
  }

  /** Returns the frames since the previous call. */
  takeFrames() {
    return this.page.evaluate(() => window.presentedFrames.splice(0));
  }

  /** Waits for a second of frames shortly after `startS`, and checks that each shows the picture of its timestamp. */
  async waitForPlayback(startS) {
    await this.page.waitForFunction(
      (start, count) =>
        window.presentedFrames.filter(({ mediaTime }) => mediaTime >= start && mediaTime < start + 10).length >= count,
      { polling: 100 },
      startS,
      FRAME_RATE,
    );
    const frames = await this.takeFrames();
    const listMismatches = (key) => frames.filter((frame) => frame.number !== Math.round(frame[key] * FRAME_RATE));
    if (this.parameters.browser === "chromium") {
      assert.deepEqual(listMismatches("pictureTime"), []);
    } else {
      // Firefox does not give a picture its own timestamp, and the picture can change while it is being read.
      const mismatches = listMismatches("mediaTime");
      assert.ok(
        frames.slice(-FRAME_RATE).some((frame) => !mismatches.includes(frame)),
        JSON.stringify(mismatches),
      );
    }
    return frames;
  }

  getPositionS() {
    return this.page.$eval("video", (video) => video.currentTime);
  }

  seekExactly(positionS) {
    return this.page.$eval("video", (video, timeS) => (video.currentTime = timeS), positionS);
  }

  /** Presses the digit key that seeks to about `tenths` of the film, and returns the first frames there. */
  async seekAndPlay(tenths) {
    const startS = (this.parameters.duration_s * tenths) / 10 - SEEK_TOLERANCE_S;
    await this.takeFrames();
    await this.page.keyboard.press(String(tenths));
    return (await this.waitForPlayback(startS)).filter(
      ({ mediaTime }) => mediaTime >= startS && mediaTime < startS + 10,
    );
  }

  /** Returns the frames until a second after the first of that height. */
  async waitForHeight(height) {
    await this.page.waitForFunction(
      (expected) => window.presentedFrames.at(-1)?.height === expected,
      { polling: 100 },
      height,
    );
    return this.waitForPlayback(await this.getPositionS());
  }

  /** Pauses meanwhile, so the buffer also grows when the encoder is slower than playback. */
  async fillBuffer(durationS) {
    const hasBuffer = (expected) => {
      const { buffered, currentTime } = document.querySelector("video");
      return buffered.length > 0 && buffered.end(buffered.length - 1) - currentTime >= expected;
    };
    await this.page.keyboard.press("k");
    await this.page.waitForFunction(hasBuffer, { polling: 100 }, durationS);
    await this.page.keyboard.press("k");
  }

  waitForTone(frequencyHz) {
    return this.page.waitForFunction(isAudible, { polling: 100 }, frequencyHz);
  }

  /** An empty `text` waits until no subtitle is shown. */
  waitForSubtitle(text) {
    const isShown = (expected) =>
      [...(document.querySelector("video")?.textTracks ?? [])]
        .filter(({ mode }) => mode === "showing")
        .flatMap(({ activeCues }) => [...activeCues].map((cue) => cue.text))
        .join("|") === expected;
    return this.page.waitForFunction(isShown, { polling: 100 }, text);
  }

  /** Returns the played ranges, in whole seconds. */
  async waitForEnd() {
    await this.page.waitForFunction(() => document.querySelector("video")?.ended);
    return this.page.$eval("video", ({ played }) =>
      Array.from(played, (_, index) => [played.start(index), played.end(index)].map(Math.round)),
    );
  }

  /** `createBody` gets the URL, and returns undefined to let the request pass. */
  async mockReplies(urlPattern, status, createBody) {
    await this.page.setRequestInterception(true);
    this.page.on("request", (request) => {
      const body = urlPattern.test(request.url()) && createBody(new URL(request.url()));
      const reply = { status, contentType: "application/json", body: JSON.stringify(body) };
      return body ? request.respond(reply, 1) : request.continue({}, 0);
    });
  }

  /** `changeBody` gets the URL and the host's bytes, and returns those that the page receives. */
  async changeReplies(urlPattern, changeBody) {
    await this.page.setRequestInterception(true);
    this.page.on("request", async (request) => {
      const response = urlPattern.test(request.url()) && (await fetch(request.url()));
      const body = response.ok && changeBody(request.url(), Buffer.from(await response.arrayBuffer()));
      await (body ? request.respond({ body }, 1) : request.continue({}, 0)).catch(() => undefined);
    });
  }

  /** null removes the limit. */
  limitBandwidth(bitsPerSecond) {
    return this.page.emulateNetworkConditions(
      bitsPerSecond && { download: bitsPerSecond / 8, upload: -1, latency: 20 },
    );
  }

  /** Returns the brightest grey level within the rectangle `clip`. */
  async measureBrightness(clip) {
    const image = await this.page.screenshot({ clip, encoding: "base64" });
    return this.page.evaluate(async (png) => {
      const bitmap = await createImageBitmap(new Blob([Uint8Array.from(atob(png), (byte) => byte.charCodeAt(0))]));
      const context = new OffscreenCanvas(bitmap.width, bitmap.height).getContext("2d");
      context.drawImage(bitmap, 0, 0);
      const { data } = context.getImageData(0, 0, bitmap.width, bitmap.height);
      return data.reduce((highest, level, index) => (index % 4 === 1 ? Math.max(highest, level) : highest), 0);
    }, image);
  }

  /** Also checks that nothing is wider than the screen. */
  async saveScreenshot(name) {
    const { output_directory, browser, device } = this.parameters;
    await this.page.screenshot({ path: `${output_directory}/${name}-${browser}-${device}.png` });
    const width = await this.page.evaluate(() => document.documentElement.scrollWidth);
    assert.ok(width <= this.page.viewport().width, `the page is ${width} px wide`);
  }
}
