// What both shells must do with a backlog of photos on a slow link.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { photo } from "./setting.js";
import { hands } from "./world.js";

const PHOTOS = 10;
/** The sketches take seconds on it, and the photos minutes. */
export const SLOW_LINK = { rates: [30_000, 25_000] };

/**
 * @param {ReturnType<typeof import("./setting.js").newWorker>} sender
 * @param {string} address
 */
export async function sendPhotos(sender, address) {
  const path = await photo(1600, 800);
  for (let place = 1; place <= PHOTOS; place++) sender.run("send", address, `Well ${place}.`, "--file", path, "--wait");
  return path;
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} path
 */
export async function lookAtPhotos(page, path) {
  const { message, screenshot } = hands(page);
  const [last, viewer] = [message(`Well ${PHOTOS}.`), page.getByRole("dialog", { name: "field.jpg" })];
  /** @param {HTMLImageElement} image */
  const width = (image) => image.naturalWidth;
  assert.equal(await last.locator("img.sketch").evaluate(width), 640);
  await screenshot("sketches");
  await last.getByRole("button", { name: "field.jpg, still arriving" }).click();
  assert.equal(await viewer.locator("img.photo").evaluate(width), 1600);
  await screenshot("viewer");
  const [download] = await Promise.all([page.waitForEvent("download"), viewer.getByText("Save").click()]);
  assert.deepEqual(readFileSync(await download.path()), readFileSync(path));
  await viewer.getByLabel("Zoom").click();
  assert.ok(await viewer.locator("img").evaluate((image) => image.clientWidth > 2 * innerWidth));
  await page.keyboard.press("Escape");
  await viewer.waitFor({ state: "hidden" });
  assert.equal(
    await message(`Well ${PHOTOS - 1}.`)
      .locator("img.sketch")
      .evaluate(width),
    640,
  );
}
