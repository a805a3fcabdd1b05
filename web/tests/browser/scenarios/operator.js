/** The browser side of tests/system/browser/test_operator_page.py. */
import assert from "node:assert/strict";

function waitForSummary(driver, label, text) {
  return driver.waitForText(text, `.summaries [aria-label=${label}]`);
}

async function pressInRow(driver, rowText, label, list = "Library") {
  const row = `//*[@aria-label="${list}"]/li[contains(., "${rowText}")]`;
  // The page ignores a tap on a row that has just moved.
  const isSteady = ({ dataset }) => !(performance.now() < Number(dataset.guardedUntil));
  await driver.page.waitForFunction(
    isSteady,
    { polling: 100 },
    await driver.page.waitForSelector(`::-p-xpath(${row})`),
  );
  await driver.press(`::-p-xpath(${row}//button[.="${label}"])`);
}

export async function followFailures(driver, { server_url, admin_token, host_pids, etcd_pid }) {
  const { page } = driver;
  const [lostUrl, lastUrl] = Object.keys(host_pids).filter((url) => url !== server_url);
  await driver.openPage(`/operator/#token=${admin_token}`);
  await driver.waitForText("The fleet is healthy");
  await waitForSummary(driver, "Hosts", "3 up");
  assert.ok(!page.url().includes(admin_token));
  await driver.press("a::-p-text(Hosts)");
  await page.waitForSelector(".host-card");
  await driver.saveScreenshot("healthy");

  process.kill(host_pids[lostUrl], "SIGKILL");
  await waitForSummary(driver, "Hosts", "1 lost");
  await driver.waitForText(new URL(lostUrl).host, "[aria-label=Problems]");
  await driver.waitForText(new URL(lostUrl).host, ".host-card.lost");
  process.kill(etcd_pid, "SIGKILL");
  await waitForSummary(driver, "etcd", "Unavailable");
  await driver.saveScreenshot("problems");
  await driver.press("a::-p-text(Library)");
  await page.locator("[aria-label='Magnet link']").fill(`magnet:?xt=urn:btih:${"1".repeat(40)}`);
  await driver.press("button::-p-text(Add)");
  await driver.waitForText("etcd at", "form");
  await pressInRow(driver, "Host lost", "Forget", "Problems");
  await waitForSummary(driver, "Hosts", "None lost");

  process.kill(host_pids[server_url], "SIGKILL");
  await waitForSummary(driver, "Hosts", "1 unreachable");
  await page.waitForSelector(".stale", { hidden: true });
  process.kill(host_pids[lastUrl], "SIGSTOP");
  await driver.waitForText("The data below is old");
  await driver.waitForText("No host answers", "h1");
  await driver.saveScreenshot("stale");
}

export async function manageLibrary(driver, { torrent_paths, magnet }) {
  const { page } = driver;
  await driver.openOperatorPage("library");
  await (await page.waitForSelector("input[type=file]")).uploadFile(...torrent_paths);
  await driver.waitForText("Broken.torrent was not added", "form");
  await driver.waitForText("Indexing failed", "[aria-label=Problems]");
  await driver.waitForText("The library already has Film.", "form");
  await driver.waitForText("ready", "[aria-label=Library]");
  await page.locator("[aria-label='Magnet link']").fill("magnet:?dn=incomplete");
  await driver.press("button::-p-text(Add)");
  await driver.waitForText("invalid magnet link", "form");
  await page.locator("[aria-label='Magnet link']").fill(magnet);
  await driver.press("button::-p-text(Add)");
  await page.waitForFunction(() =>
    /Unshared\s+.*peer/.test(document.querySelector("[aria-label=Problems]")?.innerText),
  );
  await waitForSummary(driver, "Films", "1 failed, 1 indexing");
  await driver.saveScreenshot("library");
  const causes = await driver.listTexts("[aria-label=Problems] .cause");

  driver.promptText = "A <b>new</b> title";
  await pressInRow(driver, "ready", "Rename");
  await driver.waitForText(driver.promptText, "[aria-label=Library]");
  await pressInRow(driver, "failed", "Remove");
  await page.waitForFunction(() => document.querySelectorAll("[aria-label=Library] .row").length === 2);
  await driver.waitForText("The fleet is healthy");
  return causes;
}

export async function uploadFilms(driver, { paths, directory, poster_path }) {
  const { page } = driver;
  const form = "[aria-label='Upload films']";
  await driver.openOperatorPage("library");
  await (await page.waitForSelector("input[name=videos]")).uploadFile(...paths);
  await driver.waitForText("Skipped Empty.mkv: it is empty.", form);
  await driver.waitForText("Added <b>Film</b> (1949).", form);
  await driver.waitForText("Notes.mkv was not added", form);
  await driver.saveScreenshot("uploaded");
  await (await page.waitForSelector("input[name=directory]")).uploadFile(directory);
  await driver.waitForText("The library already has <b>Film</b> (1949).", form);
  await driver.press("[aria-label=Library] a");
  const reply = page.waitForResponse((response) => response.request().method() === "PUT");
  await (await page.waitForSelector("input[name=poster]")).uploadFile(poster_path);
  await reply;
}

/** Each of `steps` has the paths of one selection, and a text that the page then shows. */
export async function uploadSelections(driver, { steps }) {
  await driver.openOperatorPage("library");
  for (const [paths, text] of steps) {
    await (await driver.page.waitForSelector("input[name=videos]")).uploadFile(...paths);
    await driver.waitForText(text, "[aria-label='Upload films']");
    await driver.page.waitForSelector("[aria-label='Upload films'] button:enabled");
  }
}

export async function keepAndPrepareFilm(driver) {
  const { page } = driver;
  await driver.openOperatorPage("library");
  await driver.waitForText("Kept · 3.0 MB · 1 copy", "[aria-label=Library]");
  await waitForSummary(driver, "Kept", "1 film");
  await pressInRow(driver, "Kept", "Release");
  await driver.waitForText("Not kept", "[aria-label=Library]");
  await waitForSummary(driver, "Kept", "0 films");
  await pressInRow(driver, "Not kept", "Keep");
  await driver.waitForText("Kept · 3.0 MB", "[aria-label=Library]");

  await pressInRow(driver, "Kept", "Prepare");
  await page.waitForSelector("[aria-label=Preparation]:not([aria-valuenow='0'])");
  await driver.saveScreenshot("preparing");
  await pressInRow(driver, "Preparing", "Cancel");
  await page.waitForSelector("[aria-label=Preparation]", { hidden: true });

  await driver.press("[aria-label=Library] a");
  await (await page.waitForSelector("[aria-label='Rendition to prepare']")).select("360p");
  await driver.press("button::-p-text(Prepare)");
  await driver.waitForText("Preparing 360p", ".film-panel");
  const { server_url, admin_token, film_id } = driver.parameters;
  const headers = { Authorization: `Bearer ${admin_token}` };
  await fetch(`${server_url}/v1/films/${film_id}`, { method: "PATCH", headers, body: '{"title":"Renamed elsewhere"}' });
  await driver.waitForText("Renamed elsewhere", ".film-panel h3");
  await driver.saveScreenshot("film");
}

/** Returns the sign-in link that admits the revoked member again. */
export async function revokeAndAdmit(driver, { member, other_link }) {
  const { page } = driver;
  await driver.openOperatorPage();
  await driver.waitForText(`5 addresses use a link of ${member}`, "[aria-label=Problems]");
  await driver.press("[aria-label=Problems] a::-p-text(Members)");
  await driver.waitForText("3 viewings");
  await driver.saveScreenshot("members");
  await pressInRow(driver, "Shared link", "End link", "Viewings");
  await driver.waitForText("2 viewings");
  await page.locator("[aria-label='Member or link']").fill(other_link);
  await driver.press("form button::-p-text(Revoke)");
  await driver.waitForText("The link has ended.");
  await pressInRow(driver, member, "Revoke member", "Viewings");
  await driver.waitForText("Nobody is watching.");
  await driver.waitForText("1 member and 2 links revoked");
  await pressInRow(driver, member, "Admit again", "Revoked members");
  const link = await page.waitForSelector(".sign-in-link input");
  await driver.saveScreenshot("admitted");
  return link.evaluate(({ value }) => value);
}

/** Returns the share of the lane of 360p that is drawn as saved. */
export async function inspectIdleFilm(driver, { title }) {
  const { page } = driver;
  await driver.openOperatorPage("hosts");
  await page.locator("[type=search]").fill("no such host");
  await driver.waitForText("0 matching hosts");
  await driver.press("a::-p-text(Library)");
  await page.locator("[aria-label='Search films']").fill(title);
  await driver.press("[aria-label=Library] a");
  const saved = await page.waitForSelector("[aria-label='360p timeline'] .saved");
  await driver.saveScreenshot("idle-film");
  const share = await saved.evaluate((span) => span.offsetWidth / span.parentElement.offsetWidth);
  await driver.press("a::-p-text(Active films)");
  await driver.waitForText("No film is being watched");
  return share;
}

export async function listWaitingFilmFirst(driver, { title }) {
  await driver.openOperatorPage();
  await driver.waitForText("1 viewer waiting", "[aria-label=Problems]");
  await driver.waitForText(title, ".film-panel");
  await driver.waitForText("Show more films");
  await driver.press(".film-panel summary");
  await driver.waitForText("Run of 360p", ".film-panel");
  await driver.saveScreenshot("waiting-first");
}

export async function explainDeadSwarm(driver, { swarm_pid, title }) {
  await driver.openFilm("360p");
  // The swarm supplies the whole film within 25 s of the open, so it stops before any further encoding is awaited.
  process.kill(swarm_pid, "SIGSTOP");
  await driver.page.keyboard.press("9");
  await driver.waitForText("Nobody is sharing this part of the film");
  await driver.saveScreenshot("waiting");

  const operator = await driver.openWindow();
  await operator.openOperatorPage();
  await operator.waitForText("Swarm: no peer supplies the source of segment");
  await operator.waitForText(title, "[aria-label=Problems]");
  await waitForSummary(operator, "Films", "1 starved");
  for (const kind of ["fetched", "saved", "run", "waiting"]) {
    await operator.page.waitForSelector(`.lane .${kind}`);
  }
  assert.equal(await operator.page.$("main img"), null);
  await operator.saveScreenshot("operator");
  await operator.page.close();

  process.kill(swarm_pid, "SIGCONT");
  await driver.waitForPlayback(await driver.getPositionS());
}

function mockList(driver, name, items, getText, member = name) {
  return driver.mockReplies(new RegExp(`/v1/${name}\\?`), 200, ({ searchParams }) => {
    const matches = items.filter((item) => getText(item).includes(searchParams.get("query")));
    return {
      total_count: matches.length,
      [member]: matches.splice(searchParams.get("offset"), searchParams.get("limit")),
    };
  });
}

/** Fakes 3,000 hosts and 10,000 films. Returns the milliseconds from each action until the page shows its result. */
export async function browseLargeFleet(driver, { server_url, viewer_token, admin_token, film_id }) {
  const { page } = driver;
  const fetchReal = async (path) =>
    (await fetch(server_url + path, { headers: { Authorization: `Bearer ${admin_token}` } })).json();
  const [
    film,
    {
      hosts: [host],
    },
  ] = [await fetchReal(`/v1/films/${film_id}`), await fetchReal("/v1/hosts")];
  const films = Array.from({ length: 10_000 }, (_, index) => ({
    ...film,
    film_id: `${index}f`,
    title: `Film ${index}.`,
  }));
  const load = { ...host.load, run_count: 8 };
  const hosts = Array.from({ length: 3000 }, (_, index) => ({ ...host, host: `host-${index}:8080`, load }));
  const listProblems = (kind) =>
    hosts.slice(0, 20).map(({ host }) => ({ kind, severity: "critical", host, film: "", title: "", cause: "a cause" }));
  await mockList(driver, "films", films, ({ title }) => title);
  await mockList(driver, "titles", films, ({ title }) => title, "items");
  await mockList(driver, "hosts", hosts, ({ host }) => host);
  await driver.mockReplies(/\/v1\/health/, 200, () => ({
    counts: { up_hosts: 2700, host_lost: 300, disk_full: 25, etcd_connected: 2700, viewers: 45_000, films: 10_000 },
    problems: ["host_lost", "disk_full"].flatMap(listProblems),
    active_films: [{ film: film_id }],
  }));

  const durationsMs = {};
  const measureAction = async (name, expectedText, runAction) => {
    const startMs = performance.now();
    await runAction();
    await driver.waitForText(expectedText);
    durationsMs[name] = Math.round(performance.now() - startMs);
  };
  const search = (text) => () => page.focus("[type=search]").then(() => page.keyboard.sendCharacter(text));
  const showNextPage = () => driver.press(".pager :last-child");
  await measureAction("player page, load", "of 10000", () => driver.openPage(`/#token=${viewer_token}`));
  await measureAction("player page, next page", "Film 95.", showNextPage);
  await measureAction("player page, search", "Film 9999.", search("9999"));
  await measureAction("operator page, load", "325 problems", () => driver.openOperatorPage());
  await driver.saveScreenshot("large-fleet");
  await measureAction("operator page, hosts", "3,000 hosts", () => driver.press("a::-p-text(Hosts)"));
  await measureAction("operator page, next hosts", "host-95:8080", showNextPage);
  assert.equal((await page.$$(".host-card")).length, 48);
  await driver.waitForText("3 / 3", ".host-card");
  await measureAction("operator page, host search", "host-2999:8080", search("2999"));
  await measureAction("operator page, library", "of 10000", () => driver.press("a::-p-text(Library)"));
  await measureAction("operator page, film search", "of 1111", search("Film 1"));
  await measureAction("operator page, next matches", "49–96", showNextPage);
  films.splice(0, films.length, ...films.filter(({ title }) => title.includes("Film 1")).slice(0, 48));
  await driver.waitForText("Film 1.", "[aria-label=Library]");
  assert.equal(await page.$(".pager"), null);
  await driver.press("button::-p-text(Show more problems)");
  await driver.waitForText("Host lost: 280 more");
  return durationsMs;
}
