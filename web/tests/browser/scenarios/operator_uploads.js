const FORM = "[aria-label='Upload films']";

async function chooseFiles({ page }, paths) {
  await page.waitForSelector(`${FORM} button:enabled`);
  await (await page.waitForSelector("input[name=videos]")).uploadFile(...paths);
}

async function showLibraryState({ page }, state) {
  await page.select("select[aria-label=State]", state);
  await page.waitForSelector(FORM, { hidden: state === "removed" });
}

/** The host refuses the parts of the upload while the operator opens another view and returns. */
export async function leaveHeldUpload(driver, { video_path, subtitle_path }) {
  const { page } = driver;
  await driver.openOperatorPage("library");
  let isRefusing = true;
  await page.setRequestInterception(true);
  page.on("request", (request) => {
    const body = JSON.stringify({ error: "no_quorum", retryable: true, message: "too few hosts are reachable" });
    return isRefusing && request.method() === "PUT"
      ? request.respond({ status: 503, contentType: "application/json", body })
      : request.continue();
  });
  await chooseFiles(driver, [video_path]);
  await driver.waitForText("Retrying: too few hosts are reachable", FORM);
  await showLibraryState(driver, "removed");
  await showLibraryState(driver, "");
  await driver.waitForText("Retrying: too few hosts are reachable", FORM);
  isRefusing = false;
  await driver.waitForText("Added Film.", FORM);
  await chooseFiles(driver, [video_path, subtitle_path]);
  await driver.waitForText("Skipped Film.en.srt: Film has been added without it", FORM);
}
