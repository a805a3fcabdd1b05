/** The browser side of tests/system/browser/test_access_pages.py. */
import assert from "node:assert/strict";

function fetchAs(token, url, options = {}) {
  return fetch(url, { ...options, headers: { Authorization: `Bearer ${token}` } });
}

async function waitForStatus(token, url, status) {
  while ((await fetchAs(token, url)).status !== status) {
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

/** The second device signs out while its requests fail, and is removed at the next visit. */
export async function signOutPairedBrowsers(driver, { server_url, device_tokens }) {
  const { page } = driver;
  for (const [index, token] of device_tokens.entries()) {
    await driver.openPage(`/#token=${token}`);
    await page.waitForSelector("[aria-label='Sign out']");
    await page.setOfflineMode(index === 1);
    await driver.press("[aria-label='Sign out']");
    await driver.waitForText("Sign in", "form");
    if (index === 1) {
      await page.goto("about:blank");
      await page.setOfflineMode(false);
      await driver.openPage("/");
    }
    await waitForStatus(token, `${server_url}/v1/me`, 401);
    await page.waitForFunction((text) => !Object.values(localStorage).includes(text), { polling: 100 }, token);
  }
}

export async function explainRemoval(driver, { server_url, device_token, device_id }) {
  await driver.openPage(`/#token=${device_token}`);
  await driver.page.waitForSelector("[aria-label='Sign out']");
  assert.ok((await fetchAs(device_token, `${server_url}/v1/me/devices/${device_id}`, { method: "DELETE" })).ok);
  await driver.waitForText("This device has been removed");
}

export async function hideCodeOfDeadHost(driver, { host_pid }) {
  await driver.openPage("/");
  await driver.press(".pairing button");
  await driver.page.waitForSelector(".pairing-code");
  process.kill(host_pid, "SIGKILL");
  await driver.page.waitForSelector(".pairing [role=alert]");
  assert.equal(await driver.page.$(".pairing-code"), null);
}

/** Runs in the page. The reply to the first POST of each path is lost. */
function dropFirstReplies() {
  const { fetch: sendRequest } = window;
  const paths = new Set();
  window.fetch = async (url, options) => {
    const response = await sendRequest(url, options);
    const { pathname } = new URL(url);
    if (options?.method === "POST" && !paths.has(pathname)) {
      paths.add(pathname);
      throw new TypeError("the reply was lost");
    }
    return response;
  };
}

async function addPlayer(driver) {
  await driver.page.locator("[aria-label='Name of the device']").fill("Kodi");
  await driver.press("button::-p-text(Get its address)");
}

export async function addDevicesWithLostReplies(driver, { viewer_token, code }) {
  await driver.page.evaluateOnNewDocument(dropFirstReplies);
  const discovery = driver.page.waitForResponse((response) => response.url().endsWith("/v1/me/devices"));
  await driver.openPage(`/#token=${viewer_token}&pair=${code}`);
  await discovery;
  await driver.page.waitForNetworkIdle({ idleTime: 200 });
  await driver.press("button::-p-text(Sign in the TV)");
  await driver.waitForText("TV is signed in.");
  await addPlayer(driver);
  await driver.page.waitForSelector("[name=manifest_url]");
}

export async function explainRemovalLimit(driver, { viewer_token }) {
  await driver.openPage(`/#token=${viewer_token}&pair=BBBB-BBBB`);
  await addPlayer(driver);
  await driver.waitForText("You have removed 30 devices");
}

export async function revokeDeviceUrl(driver, { device_url }) {
  await driver.openOperatorPage("members");
  await driver.page.locator("[aria-label='Member or link']").fill(device_url);
  await driver.press("form button::-p-text(Revoke)");
  await driver.waitForText("The link has ended.");
}
