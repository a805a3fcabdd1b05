// Plays a URL of a numbered film to its end in hls.js, Shaka Player or Chromium's own player ("native"), at four times
// real time. It prints the presented frames, the played time ranges and any fatal error as JSON.
import { createRequire } from "node:module";

import { installFrameRecorder, launchBrowser } from "./driver.js";

const SCRIPTS = { "hls.js": "hls.js/dist/hls.min.js", shaka: "shaka-player/dist/shaka-player.compiled.js" };

/** Runs in the page. */
async function playToEnd(name, url) {
  // With only a loopback interface Chromium is offline, and hls.js waits for the network instead of retrying.
  Object.defineProperty(navigator, "onLine", { value: true });
  const video = document.body.appendChild(document.createElement("video"));
  Object.assign(video, { muted: true, autoplay: true, width: 160, defaultPlaybackRate: 4, playbackRate: 4 });
  const { promise, resolve } = Promise.withResolvers();
  video.onended = () => resolve("");
  video.onerror = () => resolve(video.error.message);
  if (name === "hls.js") {
    const hls = new window.Hls({ maxBufferLength: 10, maxMaxBufferLength: 10 });
    hls.on(window.Hls.Events.ERROR, (_, { fatal, details }) => fatal && resolve(details));
    hls.loadSource(url);
    hls.attachMedia(video);
  } else if (name === "shaka") {
    const player = new window.shaka.Player();
    player.addEventListener("error", ({ detail }) => detail.severity === 2 && resolve(`Shaka ${detail.code}`));
    await player.attach(video);
    player.load(url).catch(({ code }) => resolve(`Shaka ${code}`));
  } else {
    video.src = url;
  }
  const error = await promise;
  const { played } = video;
  return {
    error,
    frames: window.presentedFrames.map(({ pictureTime, number }) => [pictureTime, number]),
    played_ranges: Array.from({ length: played.length }, (_, index) => [played.start(index), played.end(index)]),
  };
}

const [name, url] = process.argv.slice(2);
const browser = await launchBrowser({ browser: "chromium", device: "desktop", server_url: url });
try {
  const page = await browser.newPage();
  // Any page of the link's origin will do.
  await page.goto(new URL("/healthz", url).href);
  if (SCRIPTS[name]) {
    await page.addScriptTag({ path: createRequire(import.meta.url).resolve(SCRIPTS[name]) });
  }
  await page.evaluate(installFrameRecorder, true);
  console.log(JSON.stringify(await page.evaluate(playToEnd, name, url)));
} finally {
  await browser.close();
}
