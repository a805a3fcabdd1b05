/** The browser side of tests/system/browser/test_page_details.py. Each scenario returns what it has observed. */

const FORWARD_BUTTON = '[aria-label="Forward 10 seconds"]';

function getBox({ page }, selector) {
  return page.$eval(selector, (element) => element.getBoundingClientRect().toJSON());
}

function waitForRendering({ page }) {
  return page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
}

/** The position then stays near the start, however long a scenario takes. */
async function openSlowFilm(driver) {
  await driver.openPage(`/#token=${driver.parameters.viewer_token}&film=${driver.parameters.film_id}`, {
    recordsFrames: false,
  });
  await driver.page.waitForFunction(() => document.querySelector("video")?.played.length > 0);
  await driver.page.$eval("video", (video) => (video.playbackRate = 0.0625));
}

async function openPausedFilm(driver) {
  await openSlowFilm(driver);
  await driver.page.$eval("video", (video) => video.pause());
  await driver.page.waitForSelector('.stage:not(.idle) [aria-label="Play"]', { visible: true });
  await driver.page.waitForFunction(() => getComputedStyle(document.querySelector(".controls")).opacity === "1");
}

/** Returns how many of five taps reach the button after a first that reveals it. Their timestamps are 200 ms apart. */
export async function tapHiddenSkipButton(driver) {
  const { page } = driver;
  await openSlowFilm(driver);
  await page.waitForSelector(".controls", { hidden: true });
  await page.$eval(FORWARD_BUTTON, (button) => button.addEventListener("click", () => (window.skipCount += 1)));
  const { x, y, width, height } = await getBox(driver, FORWARD_BUTTON);
  const session = await page.createCDPSession();
  const startS = Date.now() / 1000;
  for (let tapIndex = 0; tapIndex < 6; tapIndex += 1) {
    const [touchPoints, timestamp] = [[{ x: x + width / 2, y: y + height / 2 }], startS + 0.2 * tapIndex];
    await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints, timestamp });
    await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
    if (tapIndex === 0) {
      // The controls of a paused film do not hide again.
      await page.$eval("video", (video) => video.pause());
      await page.waitForSelector(".controls", { visible: true });
      await page.evaluate(() => (window.skipCount = 0));
    }
    await waitForRendering(driver);
  }
  return page.evaluate(() => window.skipCount);
}

export async function cancelDrag(driver) {
  const { page } = driver;
  await openPausedFilm(driver);
  const startS = await driver.getPositionS();
  const { x, y, width, height } = await getBox(driver, ".seek-bar");
  const session = await page.createCDPSession();
  for (const [type, share] of [
    ["touchStart", 0.03],
    ["touchMove", 0.3],
    ["touchMove", 0.7],
  ]) {
    await session.send("Input.dispatchTouchEvent", {
      type,
      touchPoints: [{ x: x + share * width, y: y + height / 2 }],
    });
  }
  await page.waitForFunction(() => document.querySelector(".dragging .seek-bar input")?.valueAsNumber > 30);
  await session.send("Input.dispatchTouchEvent", { type: "touchCancel", touchPoints: [] });
  await waitForRendering(driver);
  const shownS = await page.$eval(".seek-bar input", (input) => input.valueAsNumber);
  await driver.press("h1");
  await waitForRendering(driver);
  return { shown_offset_s: shownS - startS, offset_after_tap_s: (await driver.getPositionS()) - startS };
}

/** Returns by how many pixels the content of the button exceeds it. */
export async function measureReplayButton(driver, { duration_s }) {
  await openSlowFilm(driver);
  await driver.seekExactly(duration_s);
  await driver.waitForText("Watch again");
  return driver.page.$eval(".prompt", (button) => {
    const range = new Range();
    range.selectNodeContents(button);
    const [content, box] = [range.getBoundingClientRect(), button.getBoundingClientRect()];
    return Math.max(box.left - content.left, content.right - box.right, 0);
  });
}

export async function listChapterTimes(driver) {
  await openPausedFilm(driver);
  await driver.pressControl("Chapters");
  await driver.page.waitForSelector("[role=menu]");
  return driver.listTexts("[role=menu] .muted");
}

/** The second episode is removed after the page has asked for its start to be prepared. */
export async function removeNextEpisode(driver, { server_url, admin_token, film_id, next_film_id, duration_s }) {
  const { page } = driver;
  await openPausedFilm(driver);
  await driver.selectMenuItem("Quality", "360p");
  const prefetch = page.waitForResponse((response) => response.request().postData()?.includes(next_film_id));
  await driver.seekExactly(duration_s - 1);
  await prefetch;
  const headers = { Authorization: `Bearer ${admin_token}` };
  await fetch(`${server_url}/v1/films/${next_film_id}`, { method: "DELETE", headers });
  const fetchFirstEpisode = async () => (await fetch(`${server_url}/v1/me/films/${film_id}`, { headers })).json();
  while ((await fetchFirstEpisode()).next_episode.film_id === next_film_id) {
    await waitForRendering(driver);
  }
  const firstTitle = await page.$eval("h1", ({ innerText }) => innerText);
  await page.$eval("video", (video) => Object.assign(video, { playbackRate: 1 }).play());
  await page.waitForFunction((id) => !location.hash.endsWith(id), {}, film_id);
  const startedId = await page.evaluate(() => new URLSearchParams(location.hash.slice(1)).get("film"));
  if (startedId === next_film_id) {
    return { film_id: startedId };
  }
  await page.waitForFunction((title) => document.querySelector("h1").innerText !== title, {}, firstTitle);
  await driver.pressControl("Quality");
  const item = await page.waitForSelector("[aria-checked=true] bdi");
  return { film_id: startedId, quality: await item.evaluate(({ textContent }) => textContent) };
}

/** Returns the brightest grey level in the lowest quarter of the stage, where cues are. */
export async function measureCueAfterFailure(driver) {
  await openSlowFilm(driver);
  await driver.selectMenuItem("Subtitles", "English");
  await driver.waitForSubtitle("Subtitle from 0 s");
  await driver.mockReplies(/playhead$/, 400, () => ({ error: "bad_request", retryable: false, message: "" }));
  await driver.page.keyboard.press("k");
  await driver.waitForText("Try again");
  const { x, bottom, width, height } = await getBox(driver, ".stage");
  return driver.measureBrightness({ x, y: bottom - height / 4, width, height: height / 4 });
}

/** Returns the brightest grey level of an otherwise black picture above the seek bar, and from its middle down. */
export async function measureWrappedCue(driver, { cue_text }) {
  const { page } = driver;
  await page.setViewport({ ...page.viewport(), width: 320 });
  await openPausedFilm(driver);
  await driver.selectMenuItem("Subtitles", "French");
  await driver.waitForSubtitle(cue_text);
  await page.$eval("video", ({ style }) => (style.objectPosition = "0 -999px"));
  await page.$eval(".controls", ({ style }) => (style.opacity = "0"));
  const [{ x, y, width, bottom }, bar] = [await getBox(driver, ".stage"), await getBox(driver, ".seek-bar")];
  const barY = bar.y + bar.height / 2;
  await waitForRendering(driver);
  return {
    above: await driver.measureBrightness({ x, y, width, height: barY - y }),
    below: await driver.measureBrightness({ x, y: barY, width, height: bottom - barY }),
  };
}

export async function goBackWithOpenMenu(driver, { viewer_token, film_id }) {
  const { page } = driver;
  await driver.openPage(`/#token=${viewer_token}`, { recordsFrames: false });
  await driver.press(`[href="#film=${film_id}"]`);
  await driver.pressControl("Audio");
  await page.waitForSelector("[role=menu]");
  await page.evaluate(() => history.back());
  await page.waitForSelector("[role=menu]", { hidden: true });
  return { is_film_shown: (await page.$("video")) !== null };
}

/** The list has two pages of copies of one film, whose last card leads to that film. */
export async function navigateLongList(driver, { server_url, viewer_token, film_id }) {
  const { page } = driver;
  const headers = { Authorization: `Bearer ${viewer_token}` };
  const film = await (await fetch(`${server_url}/v1/me/films/${film_id}`, { headers })).json();
  const createItem = (index) => ({
    ...film,
    film_id: index === 47 ? film_id : String(index).padStart(40, "0"),
    title: `Film ${index}.`,
    poster_url: undefined,
  });
  await driver.mockReplies(/\/v1\/titles/, 200, ({ searchParams }) => {
    const [offset, length] = ["offset", "limit"].map((name) => Number(searchParams.get(name)));
    return { items: Array.from({ length }, (_, index) => createItem(offset + index)), total_count: 96 };
  });
  const isInViewport = async (selector) => {
    const element = await page.waitForSelector(selector);
    await waitForRendering(driver);
    return element.isIntersectingViewport();
  };
  const lastCard = `.all-titles [href="#film=${film_id}"]`;
  await driver.openPage(`/#token=${viewer_token}`, { recordsFrames: false });
  await driver.waitForText("Recently added");
  await driver.press(lastCard);
  await driver.press("a::-p-text(All films)");
  await driver.waitForText("Recently added");
  const isCardVisible = await isInViewport(lastCard);
  await driver.press(".pager ::-p-text(Next)");
  return {
    is_left_card_visible: isCardVisible,
    is_next_page_at_its_start: await isInViewport(".all-titles ::-p-text(Film 48.)"),
  };
}

export async function addPlayerOnPhone(driver, { viewer_token }) {
  const { page } = driver;
  await driver.openPage(`/#token=${viewer_token}`);
  await driver.press("[aria-label=Devices]");
  await page.locator("[aria-label='Name of the device']").fill("Kodi");
  await page.keyboard.press("ArrowDown");
  const focusedLabel = await page.evaluate(() => document.activeElement.ariaLabel ?? document.activeElement.innerText);
  await driver.press("button::-p-text(Get its address)");
  const field = await page.waitForSelector("[name=manifest_url]");
  const hiddenWidth = await field.evaluate(({ scrollWidth, clientWidth }) => scrollWidth - clientWidth);
  return { control_below_name: focusedLabel, hidden_url_width_px: hiddenWidth };
}

/** Returns whether the page shows another text or image once the host has stored the poster. */
export async function replacePoster(driver, { admin_token, film_id, poster_path }) {
  const { page } = driver;
  const listPosterSigns = () => ({
    word_count: document.body.innerText.match(/poster/gi).length,
    images: [...document.images].map(({ src }) => src),
  });
  await driver.openPage(`/operator#token=${admin_token}&view=library&film=${film_id}`);
  const input = await page.waitForSelector("input[name=poster]");
  const before = await page.evaluate(listPosterSigns);
  const stored = page.waitForResponse((response) => response.request().method() === "PUT" && response.ok());
  await input.uploadFile(poster_path);
  await stored;
  await page.waitForSelector("button:enabled::-p-text(Replace poster)");
  await waitForRendering(driver);
  return { before, after: await page.evaluate(listPosterSigns) };
}

/** The host refuses each part, so the page repeats it. Returns whether it still does so after "Sign out". */
export async function signOutDuringUpload(driver, { video_path }) {
  const { page } = driver;
  await driver.openOperatorPage("library");
  await page.setRequestInterception(true);
  const body = JSON.stringify({ error: "no_quorum", retryable: true, message: "too few hosts are reachable" });
  const isPart = (request) => request.method() === "PUT";
  page.on("request", (request) =>
    isPart(request) ? request.respond({ status: 503, contentType: "application/json", body }) : request.continue(),
  );
  await (await page.waitForSelector("input[name=videos]")).uploadFile(video_path);
  await driver.waitForText("Retrying");
  await driver.press("[aria-label='Sign out']");
  await driver.waitForText("Sign in", "form");
  // The first request may have begun before the press.
  const waitForPart = () => page.waitForRequest(isPart, { timeout: 30_000 });
  return waitForPart()
    .then(waitForPart)
    .then(
      () => true,
      () => false,
    );
}
