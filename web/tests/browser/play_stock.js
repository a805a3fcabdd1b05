// Plays a URL in hls.js or Shaka Player with their defaults, until standard input ends. Each line of input is a position
// to seek to. Fifty times a second it prints the position and the picture's height as a line of JSON.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

import { launchBrowser } from "./driver.js";

const SCRIPTS = { "hls.js": "hls.js/dist/hls.min.js", shaka: "shaka-player/dist/shaka-player.compiled.js" };

/** Runs in the page. */
async function startPlayer(name, url, bufferS) {
  // With only a loopback interface Chromium is offline, and hls.js waits for the network instead of failing over.
  Object.defineProperty(navigator, "onLine", { value: true });
  const video = document.body.appendChild(document.createElement("video"));
  Object.assign(video, { muted: true, autoplay: true, width: 160 });
  const reportError = (error) => window.printSample({ error });
  setInterval(() => {
    if (video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking) {
      window.printSample({ position_s: video.currentTime, height: video.videoHeight });
    }
  }, 20);
  if (name === "hls.js") {
    const hls = new window.Hls(bufferS ? { maxBufferLength: bufferS, maxMaxBufferLength: bufferS } : {});
    hls.on(window.Hls.Events.ERROR, (_, { fatal, details }) => fatal && reportError(details));
    hls.loadSource(url);
    hls.attachMedia(video);
  } else {
    const player = new window.shaka.Player();
    player.addEventListener("error", ({ detail }) => detail.severity === 2 && reportError(`Shaka ${detail.code}`));
    player.configure(bufferS ? { streaming: { bufferingGoal: bufferS } } : {});
    await player.attach(video);
    player.load(url).catch(({ code }) => reportError(`Shaka ${code}`));
  }
}

const [name, url, bufferS] = process.argv.slice(2);
const browser = await launchBrowser({ browser: "chromium", device: "desktop", server_url: url });
try {
  const page = await browser.newPage();
  // Any page of the link's origin will do.
  await page.goto(new URL("/healthz", url).href);
  await page.exposeFunction("printSample", (sample) => console.log(JSON.stringify(sample)));
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve(SCRIPTS[name]) });
  await page.evaluate(startPlayer, name, url, Number(bufferS));
  console.log(JSON.stringify({ is_loading: true }));
  for await (const line of createInterface({ input: process.stdin })) {
    await page.$eval("video", (video, positionS) => (video.currentTime = positionS), Number(line));
  }
} finally {
  await browser.close();
}
