/** The browser side of tests/system/test_browser.py, which starts the hosts and the swarm. */
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { setTimeout as sleepFor } from "node:timers/promises";

const SEGMENT_PATH_PATTERN = /\/\d+p\/\d+\.m4s.*/;

function getBaseUrl(driver) {
  return driver.segmentUrls.at(-1).replace(SEGMENT_PATH_PATTERN, "");
}

export async function playSeekAndSwitch(driver) {
  await driver.openFilm("480p");
  await driver.seekAndPlay(7);
  await driver.seekAndPlay(3);
  await driver.fillBuffer(10);
  await driver.selectMenuItem("Quality", "360p");
  const frames = await driver.waitForHeight(360);
  const framePairs = frames.slice(1).map((frame, index) => [frames[index], frame]);
  assert.deepEqual(
    framePairs.filter(([previous, next]) => next.number < previous.number),
    [],
  );
  const takeoverS = driver.statements.find(({ rendition }) => rendition === "360p")?.needed_from_s ?? 0;
  const indexes = driver.segmentUrls.flatMap((url) => /360p\/(\d+)/.exec(url)?.[1] ?? []);
  assert.ok(2 * Math.min(...indexes) >= takeoverS, `segments ${indexes} were requested for a switch at ${takeoverS} s`);
  await driver.waitForTone(440);
  await driver.selectMenuItem("Audio", "French");
  await driver.waitForTone(1000);
  await driver.selectMenuItem("Subtitles", "English");
  await driver.selectMenuItem("Chapters", "Second half");
  await driver.waitForSubtitle("Subtitle from 60 s");
  await driver.selectMenuItem("Subtitles", "Off");
  await driver.waitForSubtitle("");
}

export async function signInSearchAndResume(driver, { viewer_token, title, duration_s }) {
  const { page } = driver;
  await driver.openPage("/#token=invalid");
  await page.waitForSelector("form [role=alert]");
  await page.locator("#token").fill(viewer_token);
  await page.click("form button");
  await page.locator("[type=search]").fill("no such film");
  await driver.waitForText("No film matches");
  await page.click("[type=search]", { count: 3 });
  await page.keyboard.type("東京");
  await driver.waitForText(title);
  await driver.saveScreenshot("films");
  await page.click(".film-card");
  await driver.waitForPlayback(0);
  await driver.seekAndPlay(4);
  await page.keyboard.press("c");
  await page.keyboard.press("Space");
  await page.waitForSelector("button[aria-label=Play]");
  await page.click("button[aria-label=Quality]");
  await driver.saveScreenshot("desktop");

  await page.setViewport({ width: 375, height: 667, isMobile: true, hasTouch: true });
  await page.reload();
  const [firstFrame] = await driver.waitForPlayback(0.4 * duration_s);
  assert.ok(firstFrame.mediaTime >= 0.4 * duration_s, `resumed at ${firstFrame.mediaTime} s`);
  await page.tap("video");
  await page.tap("button[aria-label=Audio]");
  await driver.saveScreenshot("phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
}

/** Each burst interrupts hls.js at arbitrary points, the first before any media has loaded. */
export async function actInBursts(driver, { viewer_token, film_id, duration_s, seed, burst_count }) {
  const { page } = driver;
  let randomState = seed;
  const drawItem = (items) => items[(randomState = (randomState * 48_271) % 2_147_483_647) % items.length];
  const actions = [
    () => page.keyboard.press(drawItem([..."0123456789"])),
    () => page.keyboard.press(drawItem(["ArrowLeft", "ArrowRight", "k", "c"])),
    () => driver.selectMenuItem("Quality", drawItem(["Auto", "480p", "360p"])),
    () => driver.selectMenuItem("Audio", drawItem(["English", "French"])),
    () => sleepFor(drawItem([50, 200, 800])),
  ];
  await driver.openPage(`/#token=${viewer_token}&film=${film_id}`);
  await page.waitForSelector(".controls");
  for (let burst = 0; burst < burst_count; burst += 1) {
    for (let count = 0; count < 5; count += 1) {
      await drawItem(actions)();
    }
    if ((await driver.getPositionS()) > duration_s - 5) {
      await page.keyboard.press("1");
    }
    await page.$eval("video", (video) => void video.play());
    await page.waitForFunction(() => document.querySelector("video").readyState >= HTMLMediaElement.HAVE_FUTURE_DATA);
    await driver.waitForPlayback(await driver.getPositionS());
  }
}

/** The init segment of an abandoned rendition arrives while a segment of the current one is loading. */
export async function ignoreLateInitSegment(driver, { duration_s }) {
  const { page } = driver;
  await driver.openFilm("480p");
  const initDelivery = page
    .waitForRequest((request) => request.url().includes("/480p/42.m4s"))
    .then(() => sleepFor(1000));
  await page.setRequestInterception(true);
  const delayRequest = async (request) => {
    if (/\/360p\/(init|\d+)\./.test(request.url())) {
      await initDelivery;
    } else if (request.url().includes("/480p/42.m4s")) {
      await initDelivery;
      await sleepFor(1000);
    }
    await request.continue();
  };
  page.on("request", (request) => void delayRequest(request));
  const initRequest = page.waitForRequest((request) => request.url().includes("/360p/init.mp4"));
  await driver.selectMenuItem("Quality", "360p");
  await page.keyboard.press("5");
  await initRequest;
  await driver.selectMenuItem("Quality", "480p");
  await page.keyboard.press("7");
  await driver.waitForPlayback(0.7 * duration_s);
}

/** Kills the serving host and `killed_host_count` - 1 others. */
export async function surviveHostFailure(driver, { host_pids, killed_host_count }) {
  await driver.openFilm("360p");
  await driver.fillBuffer(10);
  const source = await driver.page.$eval("video", (video) => video.currentSrc);
  const servingUrl = new URL(getBaseUrl(driver)).origin;
  const killedUrls = [...new Set([servingUrl, ...Object.keys(host_pids)])].slice(0, killed_host_count);
  killedUrls.forEach((url) => process.kill(host_pids[url], "SIGKILL"));
  await driver.page.waitForResponse(
    (response) => response.ok() && SEGMENT_PATH_PATTERN.test(response.url()) && !response.url().startsWith(servingUrl),
  );
  await driver.waitForPlayback(await driver.getPositionS());
  const media = await driver.page.$eval("video", (video) => [video.currentSrc, Math.round(video.buffered.start(0))]);
  assert.deepEqual(media, [source, 0], "the buffer was discarded");
  await driver.seekAndPlay(8);
}

export async function surviveSleepAndClose(driver, { viewing_expiry_s }) {
  await driver.openFilm("360p");
  await driver.page.keyboard.press("k");
  const session = await driver.page.createCDPSession();
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await sleepFor(2000 * viewing_expiry_s);
  const reply = await fetch(`${getBaseUrl(driver)}/360p/0.m4s?generation=${driver.statements.at(-1).generation}`);
  assert.equal((await reply.json()).error, "restate_required");
  await session.send("Debugger.disable");
  await driver.page.keyboard.press("k");
  await driver.seekAndPlay(5);

  const closedUrl = getBaseUrl(driver);
  assert.ok((await fetch(closedUrl, { method: "DELETE" })).ok);
  await driver.seekAndPlay(9);
  assert.notEqual(getBaseUrl(driver), closedUrl);
}

export async function adaptToBandwidth(driver) {
  await driver.openFilm("Auto");
  await driver.waitForHeight(480);
  await driver.limitBandwidth(1.2e6);
  await driver.page.waitForResponse((response) => /360p\/\d+\.m4s/.test(response.url()));
  await driver.seekAndPlay(4);
  await driver.waitForHeight(360);
  await driver.limitBandwidth(null);
  await driver.fillBuffer(20);
  await driver.waitForHeight(480);
}

export async function fallBackUnderOverload(driver) {
  const body = { error: "over_capacity", retryable: true, message: "no capacity", available_renditions: ["360p"] };
  await driver.mockReplies(/480p\/\d+\.m4s/, 503, () => body);
  await driver.openFilm("480p");
  await driver.waitForHeight(360);
}

export async function playToEnd(driver, { viewer_token, film_id }) {
  await driver.openPage(`/#token=${viewer_token}&film=${film_id}`);
  return driver.waitForEnd();
}

export async function browseLargeFleet(driver, { admin_token }) {
  const { page } = driver;
  const load = { core_count: 4, committed_core_count: 1, slot_count: 3, run_count: 1 };
  const fleet = Array.from({ length: 3000 }, (_, index) => ({ host: `host-${index}:8080`, load }));
  await driver.mockReplies(/\/v1\/hosts/, 200, (parameters) => {
    const hosts = fleet.filter(({ host }) => host.includes(parameters.get("query")));
    return { total_count: hosts.length, hosts: hosts.splice(parameters.get("offset"), parameters.get("limit")) };
  });
  await driver.openPage(`/operator.html#token=${admin_token}`);
  await driver.waitForText("3,000 hosts");
  await page.locator("button::-p-text(Next)").click();
  await driver.waitForText("host-95:8080");
  assert.equal((await page.$$(".host-card")).length, 48);
  await page.locator("[aria-label='Search hosts']").fill("2999");
  await driver.waitForText("host-2999:8080");
}

export async function explainDeadSwarm(driver, { server_url, admin_token, swarm_pid, title }) {
  await driver.openFilm("360p");
  await driver.fillBuffer(10);
  process.kill(swarm_pid, "SIGSTOP");
  await driver.page.keyboard.press("9");
  await driver.waitForText("Nobody is sharing this part of the film");
  await driver.saveScreenshot("waiting");

  const operator = await driver.openWindow();
  await operator.page.goto(`${server_url}/operator.html#token=${admin_token}`);
  await operator.waitForText("Swarm: no peer supplies the source of segment");
  await operator.waitForText(title);
  await operator.waitForText("3 hosts");
  for (const kind of ["fetched", "saved", "run", "waiting"]) {
    await operator.page.waitForSelector(`.lane .${kind}`);
  }
  assert.equal(await operator.page.$("main img"), null);
  await operator.saveScreenshot("operator");
  await operator.page.close();

  process.kill(swarm_pid, "SIGCONT");
  await driver.waitForPlayback(await driver.getPositionS());
}

export async function playPlainLink(driver, { playlist_url, duration_s }) {
  const { page } = driver;
  await page.setBypassCSP(true);
  await driver.openPage("/");
  await page.addScriptTag({ path: createRequire(import.meta.url).resolve("hls.js") });
  await page.evaluate((url) => {
    const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true }));
    const hls = new window.Hls();
    hls.loadSource(url);
    hls.attachMedia(video);
  }, playlist_url);
  await driver.waitForPlayback(0);
  const targetS = duration_s - 8;
  for (const positionS of [80, 50, targetS]) {
    await page.$eval("video", (video, timeS) => (video.currentTime = timeS), positionS);
    await driver.waitForPlayback(positionS);
  }
  // hls.js seeks over a segment that it could not load, which splits the played range.
  assert.deepEqual((await driver.waitForEnd()).at(-1), [targetS, duration_s]);
}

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
  await driver.selectMenuItem("Quality", "Auto");
  await measureGap("bandwidth", 360, () => driver.limitBandwidth(1.5e6));
  await measureGap("bandwidth", 720, () => driver.limitBandwidth(null));
  return results;
}

/** Returns the milliseconds from each action until the page shows its result. A search includes 150 ms of debounce. */
export async function measureFilmList(driver, { viewer_token, admin_token, film_count, title }) {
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
  await measureAction("operator page, load", "No films.", () => driver.openPage(`/operator.html#token=${admin_token}`));
  await measureAction("operator page, search", title, searchTitle);
  return durationsMs;
}
