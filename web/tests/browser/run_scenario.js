/**
 * Usage: run_scenario.js MODULE.NAME PARAMETERS_JSON. Prints the scenario's result as JSON, and its requests to stderr.
 * After a failure, stderr ends with the page's state and the error.
 */
import assert from "node:assert/strict";

import { Driver, launchBrowser } from "./driver.js";
import { describePage } from "./page_state.js";

const parameters = JSON.parse(process.argv[3]);
const [moduleName, scenarioName] = process.argv[2].split(".");
const scenarios = await import(`./scenarios/${moduleName}.js`);
const browser = await launchBrowser(parameters);
const driver = new Driver(await browser.newPage(), parameters);
let report;
try {
  console.log(JSON.stringify((await scenarios[scenarioName](driver, parameters)) ?? null));
  assert.deepEqual(driver.pageErrors, []);
} catch (error) {
  const pageState = await driver.page.evaluate(describePage).catch(String);
  report = [pageState, ...driver.pageErrors.map((each) => `page error: ${each}`), error.stack ?? error].join("\n");
  await driver.page.screenshot({ path: `${parameters.output_directory}/failure.png` }).catch(console.error);
} finally {
  await browser.close();
}
if (report !== undefined) {
  console.error(report);
  process.exitCode = 1;
}
