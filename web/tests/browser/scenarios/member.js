/** The browser side of tests/system/browser/test_player_page.py. */
import assert from "node:assert/strict";
import { setTimeout as sleepFor } from "node:timers/promises";

import { VIEWPORTS } from "../driver.js";

/** One script finds and measures the element, because each cue replaces a subtitle's image. */
function getBox(driver, selector) {
  return driver.page.evaluate((query) => document.querySelector(query).getBoundingClientRect().toJSON(), selector);
}

function waitForPaused(driver, isPaused) {
  return driver.page.waitForFunction((expected) => document.querySelector("video")?.paused === expected, {}, isPaused);
}

async function searchFilms(driver, query) {
  await driver.page.$eval("[type=search]", (input) => (input.focus(), input.select()));
  await driver.page.keyboard.sendCharacter(query);
}

export async function signIn(driver, { server_url, viewer_token, expired_token, film_id, title }) {
  const { page } = driver;
  await driver.openPage(`/#token=${viewer_token.slice(0, -9)}`);
  await driver.waitForText("Ask the club for a new link", "form");
  await driver.saveScreenshot("sign-in");
  await page.locator("#token").fill(` ${server_url}/#token=${viewer_token}&film=${film_id} `);
  await driver.press("form button");
  await driver.waitForText(title, "h1");
  assert.ok(!page.url().includes(viewer_token));

  await page.goto(`${server_url}/#token=${expired_token}`);
  await driver.waitForText("Ask the club for a new link");
  await driver.press("button::-p-text(Dismiss)");
  await page.waitForSelector("[role=alert]", { hidden: true });
  await page.reload();
  await driver.waitForText(title, ".film-card");
}

export async function browseLibrary(driver, { viewer_token, title, titles_by_query }) {
  const { page } = driver;
  await driver.openPage(`/#token=${viewer_token}`);
  await driver.waitForText("nobody is sharing this film");
  await page.waitForFunction(() => document.querySelector(".poster img")?.naturalWidth > 0);
  await driver.saveScreenshot("films");
  await searchFilms(driver, "no such film");
  await driver.waitForText("No film matches");
  for (const [query, expected] of Object.entries({ ...titles_by_query, 東京: title })) {
    await searchFilms(driver, query);
    const listsOnly = (text) =>
      [...document.querySelectorAll(".film-card h3")].map((h) => h.textContent).join() === text;
    await page.waitForFunction(listsOnly, {}, expected);
  }
  for (const goBack of [() => page.goBack(), () => driver.press("a::-p-text(All films)")]) {
    await driver.press(".film-card");
    await page.waitForSelector("video");
    await goBack();
    await page.waitForSelector(".film-card");
    assert.equal(await page.$eval("[type=search]", (input) => input.value), "東京");
  }
  await searchFilms(driver, "amelie");
  await driver.waitForText("nobody is sharing", ".film-card");
  await driver.press(".film-card");
  await driver.waitForText("nobody is sharing this film", ".toolbar");
}

export async function listFilmsAfterHostDies(driver, { server_url, host_pids, title }) {
  await driver.openFilm("360p");
  process.kill(host_pids[server_url], "SIGKILL");
  await driver.press("a::-p-text(All films)");
  await driver.waitForText(title, ".film-card");
  await driver.press(".film-card");
  await driver.seekAndPlay(0);
}

export async function resumeFilm(driver, { duration_s }) {
  await driver.openFilm("360p");
  await driver.seekAndPlay(2);
  await driver.pressControl("Pause");

  const tab = await driver.openWindow(true);
  await tab.openFilmPage();
  await tab.selectMenuItem("Audio", "French");
  await tab.selectMenuItem("Subtitles", "English");
  await tab.seekAndPlay(6);
  const positionS = await tab.getPositionS();
  await tab.page.close();
  await driver.page.bringToFront();
  // The paused tab goes on updating its status.
  await sleepFor(1500);

  await driver.page.reload();
  await driver.page.waitForFunction(() => window.presentedFrames.length > 0);
  const [{ mediaTime }] = await driver.takeFrames();
  assert.ok(
    mediaTime >= positionS - 10 && mediaTime <= positionS + 1,
    `left at ${positionS} s, resumed at ${mediaTime} s`,
  );
  await driver.waitForTone(1000);
  await driver.selectMenuItem("Chapters", "Second half");
  await driver.waitForSubtitle(`Subtitle from ${duration_s / 2} s`);
}

export async function showQualityOnScreen(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.waitForHeight(360);
  await driver.fillBuffer(24);
  await driver.pressControl("Pause");
  await driver.selectMenuItem("Quality", "Auto");
  await page.waitForResponse((response) => response.request().postData()?.includes('"source"'));
  assert.deepEqual(await driver.listTexts(".rendition"), ["360p"]);

  const positionS = await driver.getPositionS();
  await driver.selectMenuItem("Quality", "Original");
  await page.waitForResponse((response) => Number(/source\/(\d+)/.exec(response.url())?.[1]) * 2 < positionS + 8);
  await driver.pressControl("Play");
  const { mediaTime } = (await driver.waitForHeight(480)).find(({ height }) => height === 480);
  assert.ok(mediaTime < positionS + 20, `the source was selected at ${positionS} s, and showed at ${mediaTime} s`);
  await driver.showControls();
  await driver.waitForText("Original", ".rendition");
}

/** Holds the seek bar's thumb, moves it through `shares` of the bar's width, and returns a function that lets go. */
async function dragThumb(driver, shares) {
  const { mouse, touchscreen } = driver.page;
  await driver.showControls();
  const { x, y, width, height } = await getBox(driver, ".seek-bar");
  const startShare = await driver.page.$eval(".seek-bar input", (input) => input.value / input.max);
  const getPoint = (share) => [x + 7 + share * (width - 14), y + height / 2];
  const isTouch = driver.page.viewport().hasTouch;
  await (isTouch
    ? touchscreen.touchStart(...getPoint(startShare))
    : mouse.move(...getPoint(startShare)).then(() => mouse.down()));
  for (const share of shares) {
    await (isTouch ? touchscreen.touchMove(...getPoint(share)) : mouse.move(...getPoint(share)));
    await sleepFor(300);
  }
  return () => (isTouch ? touchscreen.touchEnd() : mouse.up());
}

export async function operateControls(driver, { duration_s }) {
  const { page } = driver;
  await driver.openFilm("360p");
  const startS = await driver.getPositionS();
  await driver.pressControl("Forward 10 seconds");
  await driver.waitForPlayback(startS + 5);
  await page.keyboard.press("Space");
  await waitForPaused(driver, true);
  await driver.selectMenuItem("Subtitles", "English");
  await page.keyboard.press("Space");
  await waitForPaused(driver, false);
  await page.keyboard.press("ArrowLeft");
  await page.waitForSelector(".controls", { hidden: true });

  const release = await dragThumb(driver, [0.3, 1.03, 0.5]);
  await sleepFor(3500);
  assert.equal(await page.$eval(".controls", (controls) => getComputedStyle(controls).opacity), "1");
  await release();
  await driver.waitForPlayback(duration_s / 2 - 3);
  await driver.pressControl("Quality");
  await driver.saveScreenshot("menu");
  await page.keyboard.press("Escape");

  await page.$eval("video", (video) => (video.currentTime = video.duration - 1));
  await driver.waitForText("2:00 / 2:00");
  await driver.saveScreenshot("end");
  await driver.takeFrames();
  await driver.press("button::-p-text(Watch again)");
  await driver.waitForPlayback(0);
}

export async function fitPhoneScreens(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.waitForSubtitle("Subtitle from 0 s");
  await driver.pressControl("Pause");
  const checkLayout = async (name) => {
    const { width, height } = await getBox(driver, "video");
    assert.ok(Math.abs(width / height - 854 / 480) < 0.02, `subtitles are drawn in ${width}x${height} px`);
    const listHidden = (buttons) =>
      buttons.filter((button) => {
        const { x, y, width, height } = button.getBoundingClientRect();
        return width > 0 && !button.contains(document.elementFromPoint(x + width / 2, y + height - 2));
      }).length;
    assert.equal(await page.$$eval(".controls button", listHidden), 0);
    await driver.saveScreenshot(name);
  };
  await checkLayout("portrait");
  await driver.pressControl("Full screen");
  await page.waitForFunction(() => document.fullscreenElement);
  await checkLayout("portrait-full-screen");
  await page.evaluate(() => document.exitFullscreen());
  await page.setViewport(VIEWPORTS.landscape);
  await checkLayout("landscape");
}

export async function promptWhenAutoplayIsBlocked(driver) {
  await driver.page.evaluateOnNewDocument(() => {
    const { play } = HTMLMediaElement.prototype;
    const refusePlay = () => Promise.reject(new DOMException("autoplay is blocked", "NotAllowedError"));
    HTMLMediaElement.prototype.play = refusePlay;
    addEventListener("pointerdown", () => (HTMLMediaElement.prototype.play = play));
  });
  await driver.openFilmPage();
  await driver.waitForText("Play", ".notice");
  await driver.saveScreenshot("autoplay");
  await driver.press(".notice button");
  await driver.waitForPlayback(0);
}

export async function distinguishTracks(driver) {
  await driver.openFilmPage();
  await driver.waitForSubtitle("Forced line");
  for (const [menu, count] of Object.entries({ Audio: 3, Subtitles: 4 })) {
    await driver.pressControl(menu);
    await driver.page.waitForSelector(`[role=menu][aria-label=${menu}]`);
    assert.equal(new Set(await driver.listTexts("[role=menuitemradio]")).size, count);
    await driver.saveScreenshot(menu.toLowerCase());
    await driver.page.keyboard.press("Escape");
  }
}

/** Waits for a subtitle in a stage that matches `selector`. One script measures all, because that state can pass. */
async function measureBitmapSubtitle(driver, selector) {
  const measureBoxes = (query) => {
    const stage = document.querySelector(query);
    const [video, image, seekBar] = ["video", ".playhead-subtitle", ".seek-bar"].map((name) =>
      stage?.querySelector(name)?.getBoundingClientRect().toJSON(),
    );
    return stage?.querySelector(".playhead-subtitle")?.naturalWidth > 0 && { video, image, seekBar };
  };
  return (await driver.page.waitForFunction(measureBoxes, {}, selector)).jsonValue();
}

/** The subtitle is a rectangle at (160, 280) of 320x40 on a 640x360 canvas. */
export async function showBitmapSubtitles(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.slowDownPlayback();
  await driver.selectMenuItem("Subtitles", "English");
  const { image: raised, seekBar } = await driver.keepControlsShown(async () => {
    const boxes = await measureBitmapSubtitle(driver, ".stage:not(.idle)");
    await driver.saveScreenshot("bitmap");
    return boxes;
  });
  assert.ok(raised.bottom <= seekBar.top, "the subtitle lies under the controls");
  const { video, image } = await measureBitmapSubtitle(driver, ".stage.idle");
  const lengths = [image.x - video.x, image.y - video.y, image.width, image.height];
  assert.deepEqual(
    lengths.map((length) => Math.round((length * 64) / video.width)),
    [16, 28, 32, 4],
  );
  await driver.selectMenuItem("Subtitles", "Off");
  await page.waitForSelector(".playhead-subtitle", { hidden: true });
}

export async function leaveDuringWait(driver, { swarm_pid }) {
  await driver.openFilm("360p");
  process.kill(swarm_pid, "SIGSTOP");
  await driver.page.keyboard.press("9");
  await driver.page.waitForSelector(".wait-reason");
  // A closing tab runs its scripts for a moment longer, which this stretches.
  await driver.page.evaluate(() => dispatchEvent(new PageTransitionEvent("pagehide")));
  await sleepFor(2500);
}

export async function skipDuringWait(driver, { swarm_pid }) {
  await driver.openFilm("360p");
  process.kill(swarm_pid, "SIGSTOP");
  await driver.seekExactly(45);
  await driver.page.waitForSelector(".wait-reason", { visible: true });
  await driver.waitForText("this part of the film");
  await sleepFor(600);
  await driver.saveScreenshot("wait");
  for (let count = 0; count < 6; count += 1) {
    await driver.press('[aria-label="Forward 10 seconds"]');
    await sleepFor(200);
  }
  await driver.press('[aria-label="Pause"]');
  await waitForPaused(driver, true);
  const positionS = await driver.page.$eval(".seek-bar input", (input) => input.valueAsNumber);
  assert.ok(Math.abs(positionS - 105) <= 5.01, `six skips from 45 s ended at ${positionS} s`);
}

export async function seekOnPress(driver, { duration_s }) {
  const { mouse } = driver.page;
  await driver.openFilm("360p");
  await driver.showControls();
  const { x, y, width, height } = await getBox(driver, ".seek-bar");
  await driver.page.$eval(
    "video",
    (video) => (video.onseeking = () => (window.seekCount = (window.seekCount ?? 0) + 1)),
  );
  await mouse.move(x + width / 2, y + height / 2);
  await mouse.down();
  await driver.waitForPlayback(duration_s / 2 - 2);
  await mouse.up();
  await driver.waitForPlayback(await driver.getPositionS());
  assert.equal(await driver.page.evaluate(() => window.seekCount), 1);
}

export async function keepProgressPerMember(driver, { tokens, film_id }) {
  const openList = async (token) => {
    await driver.page.goto("about:blank");
    await driver.openPage(`/#token=${token}`);
    await driver.page.waitForSelector(".film-card");
    return (await driver.listTexts(".film-card p"))[0];
  };
  await openList(tokens[0]);
  await driver.page.evaluate((id) => localStorage.setItem(`playhead.v1.position.${id}`, 30), film_id);
  assert.match(await openList(tokens[0]), /Resume at 0:30/);
  await driver.press(".film-card");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.seekAndPlay(6);
  assert.doesNotMatch(await openList(tokens[1]), /Resume/);
  await driver.press(".film-card");
  await driver.waitForPlayback(0);
  await driver.waitForSubtitle("");
  assert.match(await openList(tokens[2]), /Resume at 1:1/);
}

export async function closeMenuAndDialog(driver, { title }) {
  const { page } = driver;
  await driver.openFilm("360p");
  assert.equal(await page.title(), `${title} · Playhead`);
  await driver.pressControl("Quality");
  await page.waitForSelector("[role=menu]");
  await page.click("video");
  await page.waitForSelector("[role=menu]", { hidden: true });
  await driver.waitForPlayback(await driver.getPositionS());

  const refusals = [{ error: "no_quorum", retryable: true }];
  const expiry = { error: "unauthorized", retryable: false };
  await driver.mockReplies(/\/v1\/viewings$/, 503, () => refusals.pop());
  await driver.press("button::-p-text(Play on another device)");
  await page.waitForSelector("dialog a");
  refusals.push(expiry);
  await page.select("dialog select", "360p");
  await driver.waitForText("Your link has expired", "dialog");
  await driver.press("button::-p-text(Close)");
  await page.waitForSelector("dialog", { hidden: true });
  await page.keyboard.press("Space");
  await driver.waitForPlayback(await driver.getPositionS());
  assert.equal(await page.$("dialog"), null);

  await driver.press("a::-p-text(All films)");
  await page.waitForFunction(() => document.title === "Playhead");
}

export async function explainRevocation(driver, { server_url, admin_token, member }) {
  await driver.openFilm("360p");
  const headers = { Authorization: `Bearer ${admin_token}`, "Content-Type": "application/json" };
  assert.ok(
    (await fetch(`${server_url}/v1/revocations`, { method: "POST", headers, body: JSON.stringify({ member }) })).ok,
  );
  await driver.waitForText("The club has ended your access", ".notice");
  await driver.saveScreenshot("revoked");
  await driver.page.reload();
  await driver.waitForText("The club has ended your access", "form");
}

export async function keepPositionAfterFailure(driver) {
  await driver.openFilm("360p");
  await driver.seekAndPlay(6);
  await driver.mockReplies(/playhead$/, 400, () => ({ error: "bad_request", retryable: false, message: "" }));
  await driver.waitForText("Try again");
  await driver.press("a::-p-text(All films)");
  await driver.page.waitForSelector(".film-card");
  assert.match((await driver.listTexts(".film-card p"))[0], /Resume at 1:/);
}

export async function signOutOfAllTabs(driver, { tokens }) {
  const tab = await driver.openWindow(true);
  for (const [each, token] of [
    [driver, tokens[0]],
    [tab, tokens[1]],
  ]) {
    await each.page.bringToFront();
    await each.openPage(`/#token=${token}`);
    await each.page.waitForSelector(".film-card");
  }
  await driver.page.bringToFront();
  await driver.waitForText("Sign in", "form");
  await driver.page.reload();
  await driver.press('[aria-label="Sign out"]');
  await tab.page.bringToFront();
  await tab.waitForText("Sign in", "form");
}

export async function skipPastEnd(driver) {
  const { page } = driver;
  await page.setViewport({ ...VIEWPORTS.phone, width: 390 });
  await driver.openFilm("360p");
  await driver.showControls();
  const forward = await getBox(driver, '[aria-label="Forward 10 seconds"]');
  await driver.seekExactly(119);
  await driver.waitForText("Watch again");
  await driver.saveScreenshot("watch-again");
  assert.deepEqual(await getBox(driver, '[aria-label="Forward 10 seconds"]'), forward);
  await page.touchscreen.tap(forward.left + 4, forward.top + forward.height / 2);
  await sleepFor(500);
  assert.ok((await driver.getPositionS()) > 119);
}

/** The session learns of the other hosts only after the open, which its own host never accepts. */
export async function openBeforeDiscovery(driver, { server_url }) {
  const { page } = driver;
  const isOwnOpen = (request) => request.url() === `${server_url}/v1/viewings`;
  const opening = page.waitForRequest(isOwnOpen);
  let discoveryCount = 0;
  await page.setRequestInterception(true);
  page.on("request", async (request) => {
    // The first request checks the token.
    if (request.url().endsWith("/v1/servers") && (discoveryCount += 1) > 1) {
      await opening;
    }
    await (isOwnOpen(request) ? request.abort() : request.continue());
  });
  await driver.openFilmPage();
  await driver.waitForPlayback(0);
}

export async function openBesidePausedHost(driver, { server_url, host_pids }) {
  await driver.openFilm("360p");
  await driver.press("a::-p-text(All films)");
  await driver.page.waitForSelector(".film-card");
  process.kill(host_pids[server_url], "SIGSTOP");
  const isOtherOpen = (request) => request.url().endsWith("/v1/viewings") && !request.url().startsWith(server_url);
  // The open's own timeout is 16 s.
  await Promise.all([driver.page.waitForRequest(isOtherOpen, { timeout: 8000 }), driver.press(".film-card")]);
  await driver.seekAndPlay(5);
}

export async function signInAfterHostDies(driver, { server_url, host_pids, viewer_token, title }) {
  await driver.openFilm("360p");
  await driver.press('[aria-label="Sign out"]');
  process.kill(host_pids[server_url], "SIGKILL");
  await driver.page.locator("#token").fill(viewer_token);
  await driver.press("form button");
  await driver.waitForText(title, "h1");
}

/** Returns the centre of the intersection of two boxes. */
function findOverlap(first, second) {
  const [left, right] = [Math.max(first.left, second.left), Math.min(first.right, second.right)];
  const [top, bottom] = [Math.max(first.top, second.top), Math.min(first.bottom, second.bottom)];
  assert.ok(left < right && top < bottom, "the elements do not overlap");
  return { x: (left + right) / 2, y: (top + bottom) / 2 };
}

async function assertUndisturbed(driver) {
  const readState = (video) => [video.paused, video.currentTime < 15, document.fullscreenElement];
  assert.deepEqual(await driver.page.$eval("video", readState), [false, true, null]);
}

/** The second press lands on the seek bar of a phone, and on the picture of a desktop. */
export async function pressCardTwice(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.showControls();
  const target = await getBox(driver, page.viewport().hasTouch ? ".seek-bar" : ".screen");
  await driver.press("a::-p-text(All films)");
  await page.waitForSelector(".film-card");
  await driver.pressTwice(findOverlap(await getBox(driver, ".film-card"), target), async () => {
    await page.waitForFunction(() => document.querySelector("video")?.paused === false);
    await page.waitForSelector(".seek-bar");
  });
  await assertUndisturbed(driver);
}

export async function pressMenuItemTwice(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.pressControl("Subtitles");
  await page.waitForSelector("[role=menu]");
  await sleepFor(500);
  const target = await getBox(driver, page.viewport().hasTouch ? ".seek-bar" : ".screen");
  const point = findOverlap(await getBox(driver, "[role=menu]"), target);
  await driver.pressTwice(point, () => page.waitForSelector("[role=menu]", { hidden: true }));
  await assertUndisturbed(driver);
}

/** Returns the brightest grey level of the subtitles above the controls, in an otherwise black picture. */
export async function measureSubtitleBrightness(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.pressControl("Pause");
  await driver.seekExactly(0.5);
  await driver.waitForSubtitle("Subtitle from 0 s");
  await page.$eval("video", ({ style }) => (style.objectPosition = "0 -999px"));
  await page.$eval(".transport", ({ style }) => (style.display = "none"));
  const { x, width, top } = await getBox(driver, ".seek-bar");
  await driver.saveScreenshot("subtitles");
  return driver.measureBrightness({ x, y: top - 50, width, height: 50 });
}

export async function signInWithEnclosedLink(driver, { server_url, viewer_token, film_id, title }) {
  const link = `${server_url}/#token=${viewer_token}&film=${film_id}`;
  await driver.openPage("/");
  for (const text of [`<${link}>`, `"${link}".`, `[Watch](${link})`]) {
    await driver.page.locator("#token").fill(text);
    await driver.press("form button");
    await driver.page.waitForSelector(".stage, [role=alert]");
    assert.deepEqual(await driver.listTexts("h1"), [title]);
    await driver.press("[aria-label='Sign out']");
  }
}

/** Returns the links that the dialog gives for the second audio track and the subtitles. */
export async function getLinksWithTracks(driver) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.pressControl("Audio");
  await driver.press("[role=menuitemradio]:nth-child(2)");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.press("button::-p-text(Play on another device)");
  await page.select("dialog select", "file");
  await page.waitForSelector("[aria-label='Command for mpv']");
  const command = await page.$eval("[aria-label='Command for mpv']", ({ value }) => value);
  const m3uUrl = await page.$eval("dialog a", ({ href }) => href);
  await page.select("dialog select", "360p");
  await page.waitForFunction(() => document.querySelector("dialog input").value.includes("m3u8"));
  return { command, m3u_url: m3uUrl, stream_url: await page.$eval("dialog input", ({ value }) => value) };
}
