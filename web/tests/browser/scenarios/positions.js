/** The browser side of tests/system/browser/test_positions.py. */
import assert from "node:assert/strict";
import { setTimeout as sleepFor } from "node:timers/promises";

const POLL_INTERVAL_MS = 200;
const MAX_POLL_COUNT = 300;
/** Longer than the delivery of a statement, by which its date is late. */
const LATER_ACTION_DELAY_MS = 5000;

async function callProgress({ parameters: { server_url, film_id, viewer_token } }, method = "GET", body = undefined) {
  const headers = { Authorization: `Bearer ${viewer_token}` };
  const response = await fetch(`${server_url}/v1/me/films/${film_id}`, { method, headers, body: JSON.stringify(body) });
  return response.json();
}

async function waitForStoredPosition(driver, isExpected) {
  let positionS;
  for (let pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount += 1) {
    positionS = (await callProgress(driver)).position_s;
    if (isExpected(positionS)) {
      return;
    }
    await sleepFor(POLL_INTERVAL_MS);
  }
  assert.fail(`the stored position_s is ${positionS}`);
}

async function checkFirstFrame(driver, expectedS) {
  await driver.page.waitForFunction(() => window.presentedFrames.length > 0 && document.querySelector(".controls"));
  await driver.page.waitForFunction(() => document.querySelector("video").played.length > 0);
  const startS = await driver.page.$eval("video", ({ played }) => played.start(0));
  assert.ok(startS >= expectedS - 5 && startS <= expectedS + 1, `started at ${startS} s, not at ${expectedS} s`);
}

/** Opens the film at a stored position of 80 s. The replies lack it until the returned function is called. */
async function openWithUnknownPosition(driver) {
  const film = await callProgress(driver, "PUT", { position_s: 80 });
  let reply = { ...film, position_s: 0, is_progress_known: false };
  await driver.mockReplies(/\/v1\/me\/films\//, 200, () => reply);
  await driver.openFilmPage();
  await driver.waitForText("cannot be read just now");
  return () => (reply = undefined);
}

export async function startFromOutdatedList(driver, { viewer_token }) {
  const film = await callProgress(driver, "PUT", { position_s: 20 });
  await driver.mockReplies(/\/v1\/(titles|me\/continue)/, 200, () => ({ items: [film], total_count: 1 }));
  await driver.openPage(`/#token=${viewer_token}`);
  await driver.waitForText("Resume at 0:20");
  await callProgress(driver, "PUT", { position_s: 80 });
  await driver.press(".film-card");
  await checkFirstFrame(driver, 80);
}

export async function waitForUnknownPosition(driver) {
  const restoreReplies = await openWithUnknownPosition(driver);
  await driver.page.waitForFunction(() => document.querySelector("video").readyState >= 2);
  assert.ok(await driver.page.$eval("video", ({ paused }) => paused));
  assert.equal((await callProgress(driver)).position_s, 80);
  restoreReplies();
  await checkFirstFrame(driver, 80);
}

export async function replaceUnknownPosition(driver) {
  await openWithUnknownPosition(driver);
  await driver.press("button::-p-text(Play from 0:00)");
  await checkFirstFrame(driver, 0);
  await waitForStoredPosition(driver, (positionS) => positionS < 70);
}

/** Returns the position of the pause. */
async function goOfflineAndPause(driver) {
  await driver.openFilmPage();
  await waitForStoredPosition(driver, (positionS) => positionS > 0);
  await driver.fillBuffer(20);
  await driver.page.setOfflineMode(true);
  const offlineS = await driver.getPositionS();
  await driver.page.waitForFunction((endS) => document.querySelector("video").currentTime > endS, {}, offlineS + 15);
  await driver.pressControl("Pause");
  return driver.getPositionS();
}

export async function pauseWhileOffline(driver) {
  const pausedS = await goOfflineAndPause(driver);
  await driver.page.setOfflineMode(false);
  await waitForStoredPosition(driver, (positionS) => Math.abs(positionS - pausedS) < 1);
}

export async function reconnectAfterLaterPosition(driver) {
  await goOfflineAndPause(driver);
  await sleepFor(LATER_ACTION_DELAY_MS);
  await callProgress(driver, "PUT", { position_s: 100 });
  const delivered = driver.page.waitForResponse((reply) => reply.ok() && reply.url().endsWith("/playhead"));
  await driver.page.setOfflineMode(false);
  await delivered;
  await sleepFor(LATER_ACTION_DELAY_MS);
  assert.equal((await callProgress(driver)).position_s, 100);
}

export async function chooseAudio(driver) {
  const { page } = driver;
  const hasSubtitles = () => [...document.querySelector("video").textTracks].some(({ mode }) => mode === "showing");
  const selectTrack = async (menu, item) => {
    const stored = page.waitForResponse(
      (reply) => reply.request().method() === "PUT" && reply.url().includes("/v1/me/"),
    );
    await driver.selectMenuItem(menu, item);
    await stored;
  };
  await driver.openFilmPage();
  await selectTrack("Audio", "French");
  await page.waitForFunction(hasSubtitles);
  await selectTrack("Audio", "English");
  assert.equal((await callProgress(driver)).subtitle_track, null);

  await selectTrack("Subtitles", "English");
  await selectTrack("Subtitles", "Off");
  await selectTrack("Audio", "French");
  assert.equal(await page.evaluate(hasSubtitles), false);

  await selectTrack("Audio", "English");
  await page.reload();
  await selectTrack("Audio", "French");
  assert.equal(await page.evaluate(hasSubtitles), false);
}
