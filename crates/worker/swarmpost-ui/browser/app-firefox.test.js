// The web app's main flows in Firefox, which Playwright cannot drive as Debian ships it.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import puppeteer from "puppeteer-core";

import { Host } from "./host.js";
import { newWorker, photo, world } from "./setting.js";
import { onPath, run } from "./world.js";

/**
 * @param {import("node:test").TestContext} context
 * @param {string} profile
 * @param {string} url
 */
async function start(context, profile, url) {
  const [executablePath, env] = [onPath("firefox-esr"), { ...process.env, HOME: profile }];
  const firefox = await puppeteer.launch({ browser: "firefox", executablePath, userDataDir: profile, env });
  context.after(() => firefox.connected && firefox.close());
  const page = await firefox.newPage();
  await page.goto(url);
  /** @param {string} selector */
  const click = (selector) => page.locator(selector).click();
  /**
   * @param {string} selector
   * @param {string} text
   */
  const fill = (selector, text) => page.locator(selector).fill(text);
  /** @param {string} text */
  async function send(text) {
    await fill("#text", text);
    await click("#send");
    await page.waitForSelector(`.message.saved ::-p-text(${text})`);
  }
  return { firefox, page, click, fill, send };
}

test("in Firefox a worker joins, writes, reads, locks, and starts again with no host", async (context) => {
  const [host, amina, picture] = [await new Host().start(), newWorker(), await photo()];
  context.after(() => host.stop());
  const profile = mkdtempSync(join(world.folder, "firefox-"));
  const { link } = run("web", "--link", host.url, "--invite", join(world.network, "invite"))[0];
  const { firefox, page, click, fill, send } = await start(context, profile, link);
  await click("#joining .primary");
  await click("#phrase [data-closes]");
  await click("[data-opens=new-contact]");
  await fill("#contact-name", "Amina");
  await fill("#contact-address", amina.address);
  await click("#contact-form .primary");
  await page.waitForSelector("#text", { visible: true });
  await (await page.$("input#file"))?.uploadFile(picture);
  await click("#original");
  await send("The pump");
  const [got] = amina.run("fetch");
  assert.deepEqual(readFileSync(got.path), readFileSync(picture));
  amina.run("send", got.from, "And ours", "--file", picture, "--wait");
  await page.waitForSelector(".message.received .picture img.photo");
  await click("[data-opens=me]");
  await click("#choose-passphrase");
  for (const id of ["#new-passphrase", "#new-passphrase-again"]) await fill(id, "open sesame");
  await click("#passphrase-form .primary");
  await page.waitForSelector("#lock", { visible: true });
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await firefox.close();

  host.stop();
  const again = await start(context, profile, host.url);
  await again.fill("#passphrase", "open sesame");
  await again.click("#unlocking .primary");
  await again.click("#phrase [data-closes]");
  await again.click("#conversations a");
  await again.send("With no host");
  assert.equal(amina.run("fetch")[0].text, "With no host");
});
