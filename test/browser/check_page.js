// Drives the status page in Chromium. browser_test.go starts the server, and passes the scenario, the URL and a key that looks like markup.
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { chromium } from "playwright-core";
import { saveScreenshot, waitForBounds, waitForText } from "./actions.js";
import { interactionScenarios } from "./interaction.js";

const [scenario, url, markupKey] = process.argv.slice(2);

/** @param {Page} page @returns {Promise<void>} */
async function checkRealCluster(page) {
  await waitForText(page, "#health", /^ok$/);
  await waitForText(page, "#tiles", "3 of 3");
  await page.locator("#hot-chart .line.write").first().waitFor({ state: "attached" });
  await page.locator("#cold-chart .line.cold").first().waitFor({ state: "attached" });
  assert.equal(await page.locator("#nodes tbody tr").count(), 3);
  await waitForText(page, "#changes tr", /merge.*operator/);
  await waitForText(page, "#changes .key", markupKey);
  await page.fill("#key-search", markupKey);
  await waitForBounds(page, markupKey, "(max)");
  await waitForText(page, "#busiest .key", markupKey);
  await saveScreenshot(page, "real");

  await page.context().setOffline(true);
  await waitForText(page, "#health", "unknown");
  await waitForText(page, "#error", "No status from this node");
  await page.context().setOffline(false);
  await waitForText(page, "#health", /^ok$/);
  assert.ok(await page.locator("#error").isHidden());
}

/** @param {Page} page @returns {Promise<void>} */
async function checkLargeCluster(page) {
  await waitForText(page, "#health", "unavailable");
  await waitForText(page, "#tiles", "560 of 600");
  await waitForText(page, ".problem", `most of them for key ${markupKey}`);
  assert.equal(await page.locator("#node-grid i").count(), 600);
  assert.equal(await page.locator("#key-map .leaderless").count(), 1);
  assert.match(await page.locator("#nodes tbody tr").first().innerText(), /^101\s.*down/s);
  await saveScreenshot(page, "large");

  const redrawMilliseconds = await page.evaluate(() => {
    const startTime = performance.now();
    window.dispatchEvent(new Event("resize"));
    document.getElementById("node-filter")?.dispatchEvent(new Event("input"));
    document.body.getBoundingClientRect();
    return performance.now() - startTime;
  });
  console.log(`redrawing the charts, the key map and the nodes took ${Math.round(redrawMilliseconds)} ms`);

  await page.locator("#key-map .leaderless").click();
  await waitForText(page, "#key-window", "ranges 61 to 120 of 12,000");
  assert.equal(await page.locator("#key-map .leaderless").count(), 3);
  await page.locator("#key-map .leaderless").first().hover();
  await waitForText(page, "#key-detail", /Range 102.*no leader/s);
  await waitForBounds(page, "m/00100/", "m/00101/");
  await page.click("#key-reset");
  await waitForText(page, "#key-window", /^12,000 ranges/);
  await page.fill("#key-search", "m/07000/x");
  await waitForText(page, "#key-detail", /Range 7002\s.*Load9\.4K requests/s);

  await page.getByRole("button", { name: "Backlog" }).click();
  assert.match(await page.locator("#nodes tbody tr").first().innerText(), /^201\s.*at-disk-limit/s);
  await page.fill("#node-filter", "zone-1");
  await waitForText(page, "#node-count", "200 of 600");
  await page.locator("#node-grid i").nth(300).click();
  await waitForText(page, "#nodes tbody tr:only-child", "disk-stalled");
  await page.selectOption("#change-filter", "move");
  assert.equal(await page.locator("#changes tbody tr", { hasText: "repair" }).count(), await page.locator("#changes tbody tr").count());
  await page.locator("#request-chart svg").hover();
  await page.locator("#request-chart .cursor").waitFor({ state: "attached" });

  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot(page, "large-dark");
  await page.setViewportSize({ width: 420, height: 900 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= window.innerWidth);
  await saveScreenshot(page, "large-narrow");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkRestartedNode(page) {
  await waitForText(page, "#tiles", "3 of 3");
  await waitForText(page, "#request-chart .legend", "partial");
  await waitForText(page, "#change-note", /Partial: a node started \d+ s ago/);
  await waitForText(page, "#cost-note", /Leaves out .* of partial data/);
  await waitForText(page, ".tile", /^Bucket cost\$/);
}

/** @type {Record<string, (page: Page) => Promise<void>>} */
const scenarios = {
  real: checkRealCluster, large: checkLargeCluster, restart: checkRestartedNode, ...interactionScenarios,
};
const expectedError = scenario === "invalid_query" ? /status of (400|431)/ : /ERR_INTERNET_DISCONNECTED/;
const isPhone = scenario === "phone";

// Playwright's default arguments already turn off Chromium's background requests.
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });
try {
  const token = process.env.TIERKV_TOKEN;
  const page = await browser.newPage({
    viewport: { width: isPhone ? 390 : 1440, height: 900 }, hasTouch: isPhone, ignoreHTTPSErrors: true,
    httpCredentials: token ? { username: "any", password: token } : undefined,
  });
  page.setDefaultTimeout(60_000);
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(String(error)));
  page.on("console", (message) => {
    if (message.type() === "error" && !expectedError.test(message.text())) errors.push(message.text());
  });
  page.on("request", (request) => request.url().startsWith(url) || errors.push(`outside request: ${request.url()}`));
  await page.goto(url);
  await page.locator("main").waitFor();
  await scenarios[scenario](page);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.equal(await page.locator("#injected").count(), 0);
  assert.deepEqual(errors, []);
} finally {
  await browser.close();
}
