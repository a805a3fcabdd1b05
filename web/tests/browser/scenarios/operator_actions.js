/** The browser side of tests/system/browser/test_operator_actions.py. */
import assert from "node:assert/strict";

const END_LINK = "button::-p-text(End link)";

function callApi({ parameters }, method, path, body, token = parameters.admin_token) {
  return fetch(parameters.server_url + path, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
  });
}

async function submitMember(driver, name, label) {
  await driver.page.locator("[aria-label='Member or link']").fill(name);
  await driver.press(`form button:enabled::-p-text(${label})`);
}

/** Returns the page's questions. */
export async function clickAfterRowsMove(driver, { film_id, other_token }) {
  const { page } = driver;
  const questions = [];
  page.on("dialog", (dialog) => questions.push(dialog.message()));
  await driver.openOperatorPage("members");
  await driver.waitForText("The fleet is healthy");
  await (await page.waitForSelector(END_LINK)).hover();
  const link = await (await callApi(driver, "POST", "/v1/viewings", { film_id, plain: true }, other_token)).json();
  await driver.waitForText("2 viewings");
  await page.mouse.down();
  await page.mouse.up();
  await driver.waitForText("that click did nothing");
  await driver.press(`li:nth-child(2) ${END_LINK}`);
  await driver.waitForText("1 link revoked");
  assert.ok((await fetch(link.playlist_url)).ok);
  return questions;
}

export async function revokeMistypedName(driver) {
  await driver.openOperatorPage("members");
  for (let attemptCount = 0; attemptCount < 2; attemptCount += 1) {
    await submitMember(driver, "Bob", "Revoke");
    await driver.page.waitForFunction(() => document.querySelector("form input").value === "");
    assert.match((await driver.listTexts("form [role=status]")).join(), /“bob” still has access/);
  }
}

export async function withdrawVoidSignInLink(driver) {
  await driver.openOperatorPage("members");
  await submitMember(driver, "bob", "Revoke");
  await driver.waitForText("Nobody is watching");
  await driver.press("button::-p-text(Admit again)");
  await driver.page.waitForSelector(".sign-in-link");
  await callApi(driver, "POST", "/v1/revocations", { member: "bob" });
  await driver.page.waitForSelector(".sign-in-link", { hidden: true });
}

export async function doubleClickPrepare(driver, { film_id }) {
  const { page } = driver;
  const methods = [];
  page.on("request", (request) => methods.push(request.method()));
  await driver.openOperatorPage(`library&film=${film_id}`);
  await driver.waitForText("The fleet is healthy");
  await driver.press("button::-p-text(Prepare)");
  await (await page.waitForSelector("button:enabled::-p-text(Cancel)")).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await page.waitForResponse((response) => response.url().endsWith(film_id));
  assert.ok(!methods.includes("DELETE"));
}

export async function showRemovedFilm(driver, { film_id }) {
  await driver.openOperatorPage(`library&film=${film_id}`);
  await driver.page.waitForSelector(".film-panel button");
  await callApi(driver, "DELETE", `/v1/films/${film_id}`);
  await driver.page.waitForSelector(".film-panel button", { hidden: true });
}

export async function removeUndeleteAndPurgeFilm(driver) {
  const questions = [];
  driver.page.on("dialog", (dialog) => questions.push(dialog.message()));
  const removeFilm = async () => {
    await driver.page.select("[aria-label=State]", "");
    await driver.press("[aria-label=Library] button::-p-text(Remove)");
    await driver.waitForText("No film matches");
    await driver.page.select("[aria-label=State]", "removed");
    await driver.waitForText("removed", "[aria-label='Removed films']");
  };
  await driver.openOperatorPage("library");
  await driver.waitForText("The fleet is healthy");

  await removeFilm();
  assert.match(questions[0], /Watching now: bob/);
  await driver.saveScreenshot("trash");
  await driver.press("button::-p-text(Undelete)");
  await driver.waitForText("No removed film is in the trash");
  await removeFilm();
  await driver.press("button::-p-text(Purge)");
  await driver.waitForText("No removed film is in the trash");
  assert.match(questions.at(-1), /for good/);
}

export async function showEvictedPreparation(driver) {
  await driver.openOperatorPage("library");
  await driver.waitForText("only 0 of 10 segments saved");
  assert.doesNotMatch((await driver.listTexts(".facts")).join(), /Prepared/);
}

/** Returns a sign-in link that is made after the page's own host has died. */
export async function manageAccessDuringFailures(driver, { server_url, host_pids }) {
  await driver.openOperatorPage("members");
  await driver.waitForText("etcd unavailable");
  await driver.press(END_LINK);
  await driver.waitForText("Nobody is watching");
  await driver.waitForText("etcd has not stored it yet", "form");
  process.kill(host_pids[server_url], "SIGKILL");
  await driver.waitForText("Host unreachable");
  await submitMember(driver, "bob", "Make a sign-in link");
  return (await driver.page.waitForSelector(".sign-in-link input")).evaluate(({ value }) => value);
}

/** Returns the host's library gauge and the fleet's summary, once the film has its space. */
export async function readLibraryUse(driver) {
  await driver.openOperatorPage("hosts");
  await driver.waitForText("Kept");
  await driver.waitForText("Library", ".host-card");
  const [text] = await driver.listTexts("body");
  return [/Library\s+(\d\S* \w+)/, /Kept\s+0 films\s+(\S+ \w+) of/].map((pattern) => pattern.exec(text)?.[1] ?? text);
}

/** Returns the hosts that each of `queries` matches. */
export async function searchHosts(driver, { queries }) {
  const results = [];
  for (const query of queries) {
    const operator = await driver.openWindow();
    await operator.openOperatorPage("hosts");
    await (await operator.page.waitForSelector("[type=search]")).focus();
    const reply = operator.page.waitForResponse(
      (response) => new URL(response.url()).searchParams.get("query") === query,
    );
    await operator.page.keyboard.sendCharacter(query);
    await operator.waitForText(`${(await (await reply).json()).total_count} matching host`);
    results.push(await operator.listTexts(".host-card h3"));
  }
  return results;
}

export async function showReadmittedMember(driver) {
  await driver.openOperatorPage("members");
  await submitMember(driver, "bob", "Revoke");
  await driver.waitForText("Nobody is watching");
  await driver.press("button::-p-text(Admit again)");
  await driver.page.waitForSelector(".sign-in-link");
  assert.match((await driver.listTexts(".row:has(.member) .badge")).join(), /^Old tokens$/i);
}

export async function showHostOfIdleKeptFilm(driver) {
  await driver.openOperatorPage("hosts");
  await driver.waitForText("Library", ".host-card");
  assert.match((await driver.listTexts(".host-card")).join(), /0 runs · 0 active films/);
}

/** A host reports the loss at the end of the download's time slice of 20 s. */
export async function showLossOfPeers(driver, { swarm_pid }) {
  await driver.openOperatorPage("library");
  await driver.waitForText("Fetching", ".facts");
  process.kill(swarm_pid, "SIGKILL");
  await driver.page.waitForFunction(
    () => /^(Stalled|Waiting)[^]*peers/.test(document.querySelector(".facts").innerText),
    {
      timeout: 45_000,
    },
  );
}

export async function revokeIdleMember(driver) {
  await driver.openOperatorPage("members");
  await submitMember(driver, "carol", "Revoke");
  await driver.page.waitForSelector("form [role=status]");
  assert.deepEqual(await driver.listTexts("form [role=status]"), ["Revoked the member whose name is exactly “carol”."]);
}

export async function pressEnterInNameField(driver) {
  await driver.openOperatorPage("members");
  await driver.page.locator("[aria-label='Member or link']").fill("bob");
  await driver.page.waitForSelector("form button:enabled");
  await driver.page.keyboard.press("Enter");
  await driver.page.waitForSelector(".sign-in-link, form [role=status]");
  assert.equal((await (await callApi(driver, "GET", "/v1/revocations")).json()).total_count, 0);
}

export async function distinguishLinks(driver) {
  await driver.openOperatorPage("members");
  await driver.waitForText("2 viewings");
  const rows = await driver.listTexts("[aria-label=Viewings] li");
  assert.equal(new Set(rows).size, 2, rows.join());
}

export async function removePassedError(driver) {
  const refusal = { error: "catalogue_unavailable", retryable: true, message: "etcd does not answer" };
  await driver.mockReplies(/\/v1\/tokens/, 503, () => refusal);
  await driver.openOperatorPage("members");
  await submitMember(driver, "bob", "Make a sign-in link");
  await driver.waitForText(refusal.message);
  await driver.page.waitForSelector("form [role=alert]", { hidden: true, timeout: 30_000 });
}

export async function showIdleEncoders(driver) {
  await driver.openOperatorPage("hosts");
  await driver.waitForText("1 run, 1 waiting for source");
  assert.match((await driver.listTexts(".gauge"))[0], /Encoders\s+0 \//);
}
