/** Devices, series and progress of a member. */
import assert from "node:assert/strict";

import { FRAME_RATE, SEEK_THUMB_WIDTH } from "../driver.js";

const FRENCH_TONE_HZ = 1000;

export async function manageDevices(driver, { server_url, viewer_token, title }) {
  const { page } = driver;
  const tv = await driver.openWindow();
  await tv.openPage("/");
  await tv.press(".pairing button");
  const code = await (await tv.page.waitForSelector(".pairing-code")).evaluate(({ textContent }) => textContent);

  await page.bringToFront();
  await driver.openPage(`/#token=${viewer_token}&pair=BBBB-BBBB`);
  await driver.waitForText("watch as Zoë Ж.");
  await driver.press("button::-p-text(Sign in the TV)");
  await driver.waitForText("That code is wrong");
  await page.goto(`${server_url}/#pair=${code}`);
  await page.waitForFunction((expected) => document.querySelector("#pairing-code").value === expected, {}, code);
  assert.equal(await page.$(".device-list"), null);
  await driver.press("button::-p-text(Sign in the TV)");
  await tv.waitForText(title, ".film-card");

  await page.locator("[aria-label='Name of the device']").fill("<b>Kodi</b>");
  await driver.press("button::-p-text(Get its address)");
  const url = await (await page.waitForSelector("[name=manifest_url]")).evaluate(({ value }) => value);
  assert.equal((await fetch(url)).status, 200);
  await driver.waitForText("<b>Kodi</b>", ".device-list");
  await driver.saveScreenshot("devices");
  for (const count of [1, 0]) {
    await driver.press(".device-list button");
    await page.waitForFunction(
      (expected) => document.querySelectorAll(".device-list li").length === expected,
      {},
      count,
    );
  }
  assert.ok(!(await fetch(url)).ok);
  await tv.page.bringToFront();
  await tv.waitForText("Sign in", "form");
}

/** Returns the milliseconds from the end of the first episode to the first frame of the second. */
export async function watchSeries(driver, { viewer_token, episode_ids, duration_s }) {
  const { page } = driver;
  await driver.openPage(`/#token=${viewer_token}`);
  await driver.waitForText("3 episodes", ".film-card");
  await driver.press(".film-card");
  await driver.waitForText("Season 1");
  const listFilmIds = (links) => links.map(({ hash }) => hash.replace("#film=", ""));
  assert.deepEqual(await page.$$eval(".film-card", listFilmIds), episode_ids);
  await driver.saveScreenshot("episodes");

  await driver.press("main a::-p-text(Play)");
  await driver.selectMenuItem("Audio", "French");
  await driver.selectMenuItem("Subtitles", "English");
  await driver.pressControl("Full screen");
  await driver.seekAndPlay(8);
  await page.$eval("video", (video) => video.addEventListener("ended", ({ timeStamp }) => (window.endMs = timeStamp)));
  await driver.seekExactly(duration_s - 4);
  await page.waitForFunction((id) => location.hash.endsWith(id), {}, episode_ids[1]);
  const first = (await driver.waitForPlayback(0)).find(({ mediaTime }) => mediaTime < 10);
  assert.ok(await page.evaluate(() => document.fullscreenElement?.matches(".stage")));
  await driver.waitForTone(FRENCH_TONE_HZ);
  await page.waitForFunction(() =>
    [...document.querySelector("video").textTracks].some(({ mode }) => mode === "showing"),
  );
  const gapMs = first.expectedDisplayTime - (await page.evaluate(() => window.endMs));

  await page.goBack();
  await page.waitForSelector(`[href="#film=${episode_ids[0]}"] .watched`);
  assert.equal((await page.$$(".watched")).length, 1);
  await driver.press("a::-p-text(All films)");
  await page.waitForSelector(`[aria-label="Continue watching"] [href="#film=${episode_ids[1]}"]`);
  await driver.saveScreenshot("continue-watching");
  return gapMs;
}

export async function continueInAnotherBrowser(driver, { viewer_token, film_id, stored_items }) {
  await driver.openPage("/");
  await driver.page.evaluate((items) => Object.assign(localStorage, items), stored_items);
  await driver.page.goto("about:blank");
  await driver.openPage(`/#token=${viewer_token}`);
  await driver.waitForText("Resume at 0:50", "[aria-label='Continue watching']");
  const keys = await driver.page.evaluate(() => Object.keys(localStorage).filter((key) => key.includes(".v2.")));
  assert.deepEqual(keys, [`playhead.v2.position.${film_id}.bob`]);

  const other = await driver.openWindow();
  await other.openFilmPage();
  await other.page.waitForFunction(() => window.presentedFrames.length > 0);
  const [{ mediaTime }] = await other.takeFrames();
  assert.ok(mediaTime >= 45 && mediaTime <= 51, `resumed at ${mediaTime} s`);
  await other.waitForTone(FRENCH_TONE_HZ);
  await other.seekAndPlay(7);
  await other.pressControl("Pause");
  await driver.page.bringToFront();
  await driver.waitForText("Resume at 1:", "[aria-label='Continue watching']");
}

/** Returns the position of the first picture that a fresh browser shows. */
export async function readFirstPosition(driver) {
  await driver.openFilmPage();
  await driver.page.waitForFunction(() => window.presentedFrames.length > 0);
  return (await driver.takeFrames())[0].mediaTime;
}

/** Runs in the page. Returns the frame number that the visible tile of the sheet shows. */
async function readThumbnailNumber({ style, offsetWidth }) {
  const sheet = Object.assign(new Image(), { src: /blob:[^"]+/.exec(style.backgroundImage)[0] });
  await sheet.decode();
  const [x, y] = [style.backgroundPositionX, style.backgroundPositionY].map((offset) => -parseFloat(offset));
  const context = new OffscreenCanvas(16, 1).getContext("2d");
  context.drawImage(sheet, x, y + 1, offsetWidth, 2, 0, 0, 16, 1);
  const { data } = context.getImageData(0, 0, 16, 1);
  return Array.from({ length: 16 }).reduce((number, _, bit) => number + (data[4 * bit] > 127 ? 2 ** bit : 0), 0);
}

export async function previewPositions(driver, { duration_s }) {
  const { page } = driver;
  await driver.openFilm("360p");
  await driver.pressControl("Pause");
  const { x, y, width, height } = await (await page.$(".seek-bar")).boundingBox();
  for (const [positionS, text] of [
    [35.5, "0:35"],
    [85.5, "1:25"],
  ]) {
    await page.mouse.move(
      x + SEEK_THUMB_WIDTH / 2 + (positionS / duration_s) * (width - SEEK_THUMB_WIDTH),
      y + height / 2,
    );
    await driver.waitForText(text, ".seek-preview");
    const shownS = (await (await page.waitForSelector(".thumbnail")).evaluate(readThumbnailNumber)) / FRAME_RATE;
    assert.ok(Math.abs(shownS - positionS) < 10, `the thumbnail at ${positionS} s shows ${shownS} s`);
  }
  await driver.saveScreenshot("seek-preview");
}
