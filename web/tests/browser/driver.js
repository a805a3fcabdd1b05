/** Drives the pages as a user does, and observes the decoded picture and sound of the film from test_browser.py. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import puppeteer from "puppeteer-core";

const FRAME_RATE = 24;
const TIMEOUT_MS = 90_000;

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

export function launchBrowser(name) {
  const executablePath = execFileSync("which", [name], { encoding: "utf8" }).trim();
  return puppeteer.launch({ ...LAUNCH_OPTIONS[name], executablePath, defaultViewport: { width: 1100, height: 780 } });
}

/** Runs in the page. Records each presented frame with the number that its 16 blocks along the top edge encode. */
function installFrameRecorder() {
  window.presentedFrames = [];
  const context = new OffscreenCanvas(16, 1).getContext("2d", { willReadFrequently: true });
  const readFrameNumber = (frame) => {
    context.drawImage(frame, 0, 0, frame.displayWidth, 4, 0, 0, 16, 1);
    const { data } = context.getImageData(0, 0, 16, 1);
    return Array.from({ length: 16 }).reduce((number, _, bit) => number + (data[4 * bit] > 127 ? 2 ** bit : 0), 0);
  };
  const recordFrames = (video) =>
    video.requestVideoFrameCallback((_, { mediaTime, expectedDisplayTime, height }) => {
      recordFrames(video);
      if (video.readyState < HTMLMediaElement.HAVE_CURRENT_DATA) {
        return;
      }
      const frame = new VideoFrame(video);
      const [number, pictureTime] = [readFrameNumber(frame), frame.timestamp / 1e6];
      frame.close();
      window.presentedFrames.push({ number, pictureTime, mediaTime, expectedDisplayTime, height });
    });
  document.addEventListener("loadstart", ({ target }) => recordFrames(target), { capture: true });
}

export class Driver {
  pageErrors = [];
  /** The body of each statement, in Chromium. */
  statements = [];
  /** The URL of each video segment that was served. */
  segmentUrls = [];

  constructor(page, parameters) {
    this.page = page;
    this.parameters = parameters;
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => this.pageErrors.push(error));
    page.on("response", (response) => {
      const request = response.request();
      const body = parameters.browser === "chromium" && request.method() === "PUT" ? request.postData() : "";
      console.error(
        process.uptime().toFixed(2),
        response.status(),
        request.method(),
        request.url().replace(/[\w.-]{40,}/g, "*"),
        body,
      );
      if (body) {
        this.statements.push(JSON.parse(body));
      } else if (response.ok() && /p\/\d+\.m4s/.test(request.url())) {
        this.segmentUrls.push(request.url());
      }
    });
  }

  async openPage(path) {
    await this.page.evaluateOnNewDocument(installFrameRecorder);
    await this.page.goto(this.parameters.server_url + path);
  }

  async openWindow() {
    const context = await this.page.browser().createBrowserContext();
    return Object.assign(new Driver(await context.newPage(), this.parameters), { pageErrors: this.pageErrors });
  }

  async openFilm(quality) {
    await this.openPage(`/#token=${this.parameters.viewer_token}&film=${this.parameters.film_id}`);
    await this.selectMenuItem("Quality", quality);
    await this.waitForPlayback(0);
  }

  async selectMenuItem(menu, item) {
    await this.page.waitForSelector(`button[aria-label="${menu}"]`);
    await this.page.focus(`button[aria-label="${menu}"]`);
    await this.page.keyboard.press("Enter");
    await this.page.locator(`[role="menu"] ::-p-text(${item})`).click();
  }

  waitForText(text) {
    return this.page.waitForFunction((expected) => document.body.innerText.includes(expected), {}, text);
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

  /** Presses the digit key that seeks to `tenths` of the film. */
  async seekAndPlay(tenths) {
    await this.takeFrames();
    await this.page.keyboard.press(String(tenths));
    await this.waitForPlayback((this.parameters.duration_s * tenths) / 10);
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
    // A recording needs no audio device, whereas an AudioContext in Firefox does.
    const isAudible = async (expected) => {
      const video = document.querySelector("video");
      window.capturedStream ??= (video.captureStream ?? video.mozCaptureStream).call(video);
      const recorder = new MediaRecorder(new MediaStream(window.capturedStream.getAudioTracks()));
      recorder.start();
      setTimeout(() => recorder.stop(), 1000);
      const { data } = await new Promise((resolve) => (recorder.ondataavailable = resolve));
      const context = new OfflineAudioContext(1, 1, 48_000);
      const sound = await context.decodeAudioData(await data.arrayBuffer()).catch(() => undefined);
      const periods = sound
        ?.getChannelData(0)
        .filter((sample, index, samples) => sample > 0.01 && samples[index - 1] <= 0.01);
      return sound && Math.abs(periods.length / sound.duration / expected - 1) < 0.1;
    };
    return this.page.waitForFunction(isAudible, { polling: 100 }, frequencyHz);
  }

  /** An empty `text` waits until no subtitle is shown. */
  waitForSubtitle(text) {
    const isShown = (expected) =>
      [...document.querySelector("video").textTracks]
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

  /** `createBody` gets the query parameters. */
  async mockReplies(urlPattern, status, createBody) {
    await this.page.setRequestInterception(true);
    this.page.on("request", (request) => {
      if (!urlPattern.test(request.url())) {
        return request.continue();
      }
      const body = JSON.stringify(createBody(new URL(request.url()).searchParams));
      return request.respond({ status, contentType: "application/json", body });
    });
  }

  /** null removes the limit. */
  limitBandwidth(bitsPerSecond) {
    return this.page.emulateNetworkConditions(
      bitsPerSecond && { download: bitsPerSecond / 8, upload: -1, latency: 20 },
    );
  }

  saveScreenshot(name) {
    return this.page.screenshot({ path: `${this.parameters.output_directory}/${name}.png` });
  }
}
