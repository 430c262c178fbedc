// After a test has failed, says what each of its pages showed and logged.

import { afterEach } from "node:test";
import { setTimeout } from "node:timers/promises";

import { browsers } from "./world.js";

const ANSWER_MILLISECONDS = 5000;
const CHARACTERS_MAX = 3000;

/** @param {import("playwright-core").Page} page */
async function describe(page) {
  const text = await page.evaluate(() => document.body.innerText.replace(/\S{80,}/g, "…").replace(/\n+/g, " | "));
  return JSON.stringify({
    shows:
      text.length > 2 * CHARACTERS_MAX ? `${text.slice(0, CHARACTERS_MAX)} … ${text.slice(-CHARACTERS_MAX)}` : text,
    locks: await page.evaluate(() => navigator.locks?.query()),
    logged: (await page.consoleMessages()).slice(-10).map((message) => message.text()),
    threw: (await page.pageErrors()).map((error) => error.stack || error.message),
  });
}

afterEach(async (context) => {
  if (!Object(context).error) return;
  for (const page of browsers.flatMap((browser) => browser.contexts()).flatMap((tabs) => tabs.pages())) {
    const silence = setTimeout(ANSWER_MILLISECONDS, "it does not answer", { ref: false });
    console.log(
      `At the failure of "${context.name}", ${page.url()}: ${await Promise.race([describe(page).catch(String), silence])}`,
    );
  }
});
