/** Usage: run_scenario.js MODULE.NAME PARAMETERS_JSON. Prints the scenario's result as JSON, and its requests to stderr. */
import assert from "node:assert/strict";

import { Driver, launchBrowser } from "./driver.js";

const parameters = JSON.parse(process.argv[3]);
const [moduleName, scenarioName] = process.argv[2].split(".");
const scenarios = await import(`./scenarios/${moduleName}.js`);
const browser = await launchBrowser(parameters);
const driver = new Driver(await browser.newPage(), parameters);
try {
  console.log(JSON.stringify((await scenarios[scenarioName](driver, parameters)) ?? null));
  assert.deepEqual(driver.pageErrors, []);
} catch (error) {
  await driver.page.screenshot({ path: `${parameters.output_directory}/failure.png` });
  throw error;
} finally {
  await browser.close();
}
