/** @import { Page } from "playwright-core" */
/** @import { Status } from "../../internal/server/console/assets/types.js" */
import path from "node:path";

let refreshCount = 0;

/** @param {Page} page @param {string} selector @param {string | RegExp} text @returns {Promise<void>} */
export function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/** @param {Page} page @param {string} start @param {string} end @returns {Promise<void>} */
export async function waitForBounds(page, start, end) {
  await page.waitForFunction((expected) => {
    const keys = document.querySelectorAll("#key-detail .key");
    return expected.every((key, index) => keys[index]?.textContent === key);
  }, [start, end]);
}

/** @param {Page} page @param {string} name @returns {Promise<void>} */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: path.join(directory, `${name}.png`), fullPage: true });
}

/**
 * Makes the page poll now, and waits until it has rendered the response. editStatus also applies to later responses.
 * @param {Page} page @param {(status: Status) => unknown} [editStatus] @returns {Promise<void>}
 */
export async function refreshStatus(page, editStatus) {
  const marker = `refresh-${++refreshCount}`;
  await page.route(/status\.json/, async (route) => {
    const status = await (await route.fetch()).json();
    editStatus?.(status);
    await route.fulfill({ json: { ...status, cluster_id: marker } });
  });
  await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await waitForText(page, "#cluster", marker);
}
