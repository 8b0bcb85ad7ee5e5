// The scenarios of TestBrowserInteraction, whose cluster newImpairedSource describes.
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { refreshStatus, saveScreenshot, waitForBounds, waitForText } from "./actions.js";

/** @param {string} suffix @returns {string} a key of 4,096 bytes, as the page displays it */
const formatLongKey = (suffix) => `"z${"\\xff".repeat(4094)}${suffix}"`;

/** @param {Page} page @returns {Promise<string>} */
const getSelectedText = (page) => page.evaluate(() => String(document.getSelection()));

/** @param {Page} page @returns {Promise<string | undefined>} */
const getFocusedName = (page) =>
  page.evaluate(() => document.activeElement?.ariaLabel ?? document.activeElement?.textContent?.slice(0, 40));

/** @param {Page} page @param {string} selector @returns {Promise<void>} */
async function requireNoOverflow(page, selector) {
  const overflows = await page.locator(selector).evaluateAll((elements) => elements.map((element) =>
    element.scrollWidth > element.clientWidth || element.getBoundingClientRect().right > window.innerWidth));
  assert.ok(overflows.length > 0 && !overflows.includes(true), `${selector} is missing or overflows`);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkFocus(page) {
  await page.getByRole("button", { name: "Backlog" }).press("Enter");
  await refreshStatus(page);
  assert.equal(await getFocusedName(page), "Backlog");

  await page.getByRole("button", { name: "Range 7002" }).focus();
  await refreshStatus(page, (status) => status.busiest_ranges.reverse());
  assert.equal(await page.locator("#busiest button").last().innerText(), "7002");
  assert.equal(await getFocusedName(page), "Range 7002");
  await refreshStatus(page, (status) => status.busiest_ranges.shift());
  assert.equal(await getFocusedName(page), "Busiest ranges");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkTextSelection(page) {
  for (const selector of ["#problems code", "#nodes td:has-text('node-7.')", "#changes .key", ".tile strong"]) {
    await refreshStatus(page);
    await page.locator(selector).first().selectText();
    const expected = await getSelectedText(page);
    assert.notEqual(expected, "");
    await refreshStatus(page, (status) => {
      for (const rows of [status.problems, status.nodes, status.changes]) rows.reverse();
      for (const point of status.history) point.request_rates = { write: 77, hot_get: 0, cold_get: 0, scan: 0 };
      for (const node of status.nodes) node.disk_bytes = node.disk_limit;
    });
    assert.equal(await getSelectedText(page), expected);
    await waitForText(page, "#request-chart", "write 77");
    assert.equal(await page.locator(".meter i").first().evaluate((fill) => fill.style.width), "100%");
  }
  await page.locator("#selection-note").waitFor();
  await page.click("h1");
  await waitForText(page, ".tile strong", /^(≥ )?77$/);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkRangeDetails(page) {
  await page.locator("#key-map .leaderless").click();
  await waitForText(page, "#key-window", "ranges 61 to 120");
  await page.locator("#key-map .leaderless").first().hover();
  await page.hover("h1");
  await refreshStatus(page);
  assert.match(await page.innerText("#key-detail"), /Range 102/);

  await page.locator("#key-map .leaderless").last().click();
  await page.locator("#key-map .cell").first().hover();
  await page.hover("h1");
  await refreshStatus(page, (status) => status.key_map.cells.shift());
  assert.match(await page.innerText("#key-detail"), /Range 104/);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkKeyboard(page) {
  await page.focus("#key-search");
  for (const key of ["Tab", "Tab", "Tab", "Home", "PageDown", "ArrowRight"]) await page.keyboard.press(key);
  await waitForBounds(page, "m/00660/", "m/00720/");
  await page.keyboard.press("Enter");
  await waitForText(page, "#key-window", "ranges 661 to 720");
  for (const key of ["End", "ArrowRight", "ArrowLeft"]) await page.keyboard.press(key);
  await refreshStatus(page);
  await waitForBounds(page, "m/00718/", "m/00719/");
  assert.match((await page.getAttribute("#key-map", "aria-valuetext")) ?? "", /^Range 720 from m\/00718\//);
  await page.keyboard.press("-");
  await waitForText(page, "#key-window", "ranges 451 to 930");
  await page.keyboard.press("Escape");
  await page.locator("#key-help").waitFor();
  for (const key of ["Tab", "Tab", "Tab", "Enter"]) await page.keyboard.press(key);
  await waitForText(page, "#key-detail", /Range 7002.*9\.4K requests/s);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkPhone(page) {
  await requireNoOverflow(page, "html, .scroller, #changes td, #changes .key, #busiest td, #problems p");
  const column = page.locator("#key-map .leaderless");
  assert.ok(((await column.boundingBox())?.width ?? 0) >= 12, "a column is narrower than 12 px");
  await column.tap();
  await waitForText(page, "#key-window", "ranges 1 to 480");
  await column.tap();
  await waitForText(page, "#key-window", "ranges 97 to 115");
  await column.first().tap();
  await page.tap("#key-next");
  await waitForBounds(page, "m/00101/", "m/00102/");
  await page.locator("#busiest button").first().tap();
  await waitForBounds(page, "m/07000/", "m/07001/");
  await saveScreenshot(page, "phone");
  await page.fill("#key-search", formatLongKey("b"));
  await waitForBounds(page, formatLongKey("b"), "(max)");
  await requireNoOverflow(page, "html, #key-detail dd");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkLongKeys(page) {
  await page.fill("#key-search", formatLongKey("a"));
  await waitForBounds(page, formatLongKey("a"), formatLongKey("b"));
  await page.reload();
  await waitForBounds(page, formatLongKey("a"), formatLongKey("b"));
  assert.equal(await page.inputValue("#key-search"), formatLongKey("a"));

  await waitForText(page, "#changes .key", /^"z(\\xff)+…(\\xff)+b"$/);
  await page.getByRole("button", { name: "Expand" }).click();
  await refreshStatus(page);
  await waitForText(page, "#changes .key", formatLongKey("b"));
}

/** @param {Page} page @returns {Promise<void>} */
async function checkURL(page) {
  await page.locator("#key-map .leaderless").click();
  await waitForText(page, "#key-window", "ranges 61 to 120");
  await page.locator("#key-map .leaderless").first().click();
  await page.waitForURL(/\?range=62&count=60&selected=102$/);
  await page.reload();
  await waitForText(page, "#key-window", "ranges 61 to 120");
  await page.goBack();
  await waitForText(page, "#key-window", /^12,000 ranges/);
  await page.goForward();
  await waitForBounds(page, "m/00100/", "m/00101/");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkInvalidQuery(page) {
  for (const [query, expected] of [["?range=2&count=x", 'count is "x"'], ["?range=99999", "has merged"]]) {
    await page.goto(new URL(query, page.url()).href);
    await waitForText(page, "#key-note", expected);
    await waitForText(page, "#key-window", /^12,000 ranges/);
  }
  await page.fill("#key-search", '"z\\x');
  await waitForText(page, "#key-note", "expected a closing quote");
  await page.route(/status\.json.*key=long/, (route) => route.fulfill({ status: 431 }));
  await page.fill("#key-search", "long");
  await waitForText(page, "#key-note", "the search is too long");
  assert.equal(await page.innerText("#health"), "unavailable");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkPartialData(page) {
  assert.equal(await page.locator(".chart path.partial").count(), 5);
  await waitForText(page, "#request-chart .legend", "partial: up to 40 nodes missing");
  await waitForText(page, ".tile", /^Requests.*≥ .*40 nodes missing/);
  await waitForText(page, ".tile", /^Bucket cost≥ \$.*partial/);
  await waitForText(page, "#cost-note", "Partial");
  await waitForText(page, "#change-note", "Partial");
  await refreshStatus(page, (status) => (status.has_all_ranges = false));
  await waitForText(page, ".tile", /^Cold data≥ /);
  await waitForText(page, "#key-note", "Partial");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkCauses(page) {
  await waitForText(page, ".problem", /Object requests fail on node 401.*<b id="injected">.*connection refused$/);
  await waitForText(page, ".problem", /node 3 for lack of a lease.*access denied$/);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkStates(page) {
  await waitForText(page, ".problem", "Node 2 is degraded, slow-disk");
  await waitForText(page, "#nodes tr", /node-2\..*slow-disk.*a sync takes 250 ms/);
  await waitForText(page, "#nodes tr", /node-3\..*no-lease/);
  await waitForText(page, ".problem", "retention rules remove nothing");
  await waitForText(page, ".tile.warning", /Recovery point.*30 h old.*lacks writes of the last 36 h/);
  await saveScreenshot(page, "states");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkUnknownFigures(page) {
  await refreshStatus(page, (status) => {
    Object.assign(status, { is_refusal_unknown: true, pending_bytes: 0 });
    Object.assign(status.busiest_ranges[0], { load: 0, unknown_load_count: 1, is_hot_estimated: true });
    Object.assign(status.nodes[0], { load: 12, unknown_load_count: 1 });
  });
  await waitForText(page, ".tile", "time until full unknown");
  await waitForText(page, ".tile", "lacks writes, if any, of the last 36 h");
  await waitForText(page, "#busiest tbody tr:first-child", "unknown");
  await waitForText(page, "#nodes tr", /node-1\..*≥ 12/);
  assert.match(await page.innerText("#busiest"), /^[^≈]*≈ [\d.]+ MiB[^≈]*$/);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkRetryScale(page) {
  await refreshStatus(page, (status) => status.history.forEach((point) => {
    Object.assign(point, { request_rates: { write: 2300, hot_get: 0, cold_get: 0, scan: 0 }, failure_rate: 59_200 });
  }));
  await waitForText(page, "#request-chart .legend", "with retries 59.2K");
  assert.deepEqual(await page.locator("#request-chart text", { hasText: "K" }).allTextContents(), ["1K", "2K", "3K"]);
}

/** @param {Page} page @returns {Promise<void>} */
async function checkUnresponsiveNode(page) {
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 60_000);
  await refreshStatus(page);
  await page.route(/status\.json/, () => {});
  await page.clock.runFor(9000);
  assert.equal(await page.innerText("#health"), "unknown");
  assert.match(await page.innerText("#error"), /The data below is from.*no response within/s);
  await refreshStatus(page);
  assert.ok(await page.locator("#error").isHidden());
}

/** @param {Page} page @returns {Promise<void>} */
async function checkLongBadge(page) {
  await page.setViewportSize({ width: 1280, height: 900 });
  await refreshStatus(page, (status) => Object.assign(status.nodes[100], { state: "decommissioning" })
    && Object.assign(status.nodes[400], { state: "decommissioning" }));
  await page.fill("#node-filter", "Decommissioning");
  await waitForText(page, "#node-count", /^2 of/);
  await saveScreenshot(page, "long-badge");
  await page.fill("#node-filter", "");
  await requireNoOverflow(page, ".scroller:has(#nodes)");
}

/** @param {Page} page @returns {Promise<void>} */
async function checkStaleSearch(page) {
  await page.fill("#key-search", "m/00101/x");
  await waitForBounds(page, "m/00101/", "m/00102/");
  await page.route(/status\.json/, (route) => route.fulfill({ body: "no JSON" }));
  await page.fill("#key-search", "m/00500/x");
  await waitForText(page, "#health", "unknown");
  assert.equal(await page.getAttribute("#key-map", "aria-valuetext"), "No range selected");
}

export const interactionScenarios = {
  focus: checkFocus,
  text_selection: checkTextSelection,
  range_details: checkRangeDetails,
  keyboard: checkKeyboard,
  phone: checkPhone,
  long_keys: checkLongKeys,
  url: checkURL,
  invalid_query: checkInvalidQuery,
  partial_data: checkPartialData,
  causes: checkCauses,
  states: checkStates,
  unknown_figures: checkUnknownFigures,
  retry_scale: checkRetryScale,
  unresponsive_node: checkUnresponsiveNode,
  long_badge: checkLongBadge,
  stale_search: checkStaleSearch,
};
