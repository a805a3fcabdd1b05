/** Usage: run_scenario.js NAME PARAMETERS_JSON. Prints the scenario's result as JSON, and its requests to stderr. */
import assert from "node:assert/strict";

import { Driver, launchBrowser } from "./driver.js";
import * as scenarios from "./scenarios.js";

const parameters = JSON.parse(process.argv[3]);
const browser = await launchBrowser(parameters.browser);
const driver = new Driver(await browser.newPage(), parameters);
try {
  console.log(JSON.stringify((await scenarios[process.argv[2]](driver, parameters)) ?? null));
  assert.deepEqual(driver.pageErrors, []);
} catch (error) {
  await driver.saveScreenshot("failure");
  throw error;
} finally {
  await browser.close();
}
