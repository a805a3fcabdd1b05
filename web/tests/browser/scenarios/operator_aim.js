/** The browser side of tests/system/browser/test_operator_aim.py. */
import assert from "node:assert/strict";

const TRASH = "[aria-label='Removed films']";

function callApi({ parameters }, method, path) {
  return fetch(parameters.server_url + path, {
    method,
    headers: { Authorization: `Bearer ${parameters.admin_token}` },
  });
}

async function openTrash(driver, removedId) {
  await callApi(driver, "DELETE", `/v1/films/${removedId}`);
  await driver.openOperatorPage("library&state=removed");
  await driver.waitForText("The fleet is healthy");
  return driver.page.waitForSelector(`${TRASH} button::-p-text(Undelete)`);
}

export async function keepButtonsInPlace(driver) {
  const health = await (await callApi(driver, "GET", "/v1/health")).json();
  let reply = { ...health, counts: { ...health.counts, kept_films: 0, degraded_films: 0 }, problems: [] };
  await driver.mockReplies(/\/v1\/health/, 200, () => reply);
  await driver.openOperatorPage("library");
  await driver.waitForText("The fleet is healthy");
  const button = await driver.page.waitForSelector("[aria-label=Library] button");
  await button.evaluate((element) => element.scrollIntoView({ block: "end" }));
  const getRowTop = () => driver.page.$eval("[aria-label=Library] li", (row) => row.getBoundingClientRect().top);
  const expectedTop = await getRowTop();
  const problem = { kind: "host_slow", severity: "warning", host: "a", film: "", cause: "Slow", waiting_count: 0 };
  const counts = { ...health.counts, kept_films: 1, host_slow: 1 };
  reply = { ...health, counts, problems: [problem], survivable_failures: [] };
  await driver.waitForText("Host slow");
  assert.ok(
    Math.abs((await getRowTop()) - expectedTop) < 2,
    `the row moved from ${expectedTop} to ${await getRowTop()}`,
  );
}

export async function tapAfterRowsMove(driver, { film_ids }) {
  const { page } = driver;
  await openTrash(driver, film_ids[0]);
  await callApi(driver, "DELETE", `/v1/films/${film_ids[1]}`);
  // The touch has the time of the row's move, however late this script runs.
  const timestamp = Date.now() / 1000;
  await page.waitForSelector(`${TRASH} li:nth-child(2)`);
  const button = await page.waitForSelector(`${TRASH} button::-p-text(Undelete)`);
  await button.scrollIntoView();
  const touchPoints = [await button.clickablePoint()];
  const session = await page.createCDPSession();
  await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints, timestamp });
  await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
  await driver.waitForText("that click did nothing");
  assert.equal((await (await callApi(driver, "GET", "/v1/removed-films")).json()).total_count, 2);
}

export async function purgeUndeletedFilm(driver, { film_ids: [filmId] }) {
  await openTrash(driver, filmId);
  const trash = await (await callApi(driver, "GET", "/v1/removed-films")).json();
  await driver.mockReplies(/\/v1\/removed-films\?/, 200, () => trash);
  await callApi(driver, "POST", `/v1/films/${filmId}/undelete`);
  await driver.press("button::-p-text(Purge)");
  await driver.waitForText("has been undeleted", TRASH);
  assert.equal((await callApi(driver, "GET", `/v1/films/${filmId}`)).status, 200);

  const purgePath = `/v1/films/${filmId}?purge_removed_at_s=${trash.films[0].removed_at_s}`;
  await callApi(driver, "DELETE", `/v1/films/${filmId}`);
  assert.equal((await callApi(driver, "DELETE", purgePath)).status, 409);
}
