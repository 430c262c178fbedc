// Numbers beside Arabic, by where their characters are drawn.

import assert from "node:assert/strict";
import { test } from "node:test";

import { browser, newWorker, world } from "./setting.js";
import { hands, noteErrors } from "./world.js";

const [POSITION, PHONE] = ["-1.29, 36.82", "+254 700 111 222"];

/**
 * An element's characters of ASCII, from left to right and line by line.
 * @param {import("playwright-core").Locator} locator
 */
const asDrawn = (locator) =>
  locator.evaluate((element) => {
    const drawn = [];
    const texts = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    while (texts.nextNode()) {
      for (const { 0: letter, index } of String(texts.currentNode.nodeValue).matchAll(/[ -~]/g)) {
        const range = new Range();
        range.setStart(texts.currentNode, index);
        range.setEnd(texts.currentNode, index + 1);
        const { x, y, width } = range.getBoundingClientRect();
        if (width) drawn.push({ letter, x, y });
      }
    }
    drawn.sort((one, other) => (Math.abs(one.y - other.y) > 8 ? one.y - other.y : one.x - other.x));
    return drawn.map(({ letter }) => letter).join("");
  });

/**
 * @param {import("node:test").TestContext} context
 * @param {ReturnType<typeof newWorker>} worker
 * @param {string} language What the browser says that its user reads.
 */
async function open(context, worker, language) {
  const tabs = await browser.newContext({ viewport: { width: 1200, height: 900 } });
  await tabs.addInitScript((tag) => Object.defineProperty(navigator, "languages", { value: [tag] }), language);
  const page = await tabs.newPage();
  /** @type {string[]} */
  const errors = [];
  noteErrors(page, errors);
  context.after(() => tabs.close().then(() => assert.deepEqual(errors, [])));
  await page.goto(await world.serve(worker.home));
  return { page, ...hands(page) };
}

for (const language of ["en", "ar"]) {
  test(`a position and a telephone number are drawn as typed beside Arabic, on a page in "${language}"`, async (context) => {
    const [me, samira] = [newWorker(), newWorker()];
    me.run("contact", "add", "Samira", samira.address);
    const texts = [
      [`نحن هنا\n${POSITION}`, POSITION],
      [`نحن هنا\n${POSITION} by the river`, `${POSITION} by the river`],
      [`Call محمد ${PHONE}`, PHONE],
      ["الطريق A104 km 12 مغلق", "A104 km 12"],
      [`اتصل على ${PHONE} الآن`, PHONE],
    ];
    for (const [text] of texts) samira.run("send", me.address, text, "--wait");
    samira.run("group", "create", "Clinic", me.address, "--wait");
    samira.run("roll-call", "start", "Clinic", `اذهبوا إلى ${POSITION}`, "--wait");
    const { page } = await open(context, me, language);
    /** @type {(locator: import("playwright-core").Locator, typed: string) => Promise<void>} */
    const isAsTyped = async (locator, typed) => {
      const drawn = await asDrawn(locator);
      assert.ok(drawn.includes(typed), `"${typed}" is drawn as "${drawn}"`);
    };

    await isAsTyped(page.locator("#roll-calls .order"), POSITION);
    const listed = page.locator("#conversations a", { hasText: "اتصل" });
    await isAsTyped(listed.locator(".preview"), PHONE);
    await listed.click();
    for (const [place, [text, typed]] of texts.entries()) {
      const shown = page.locator(".message .text").nth(place);
      assert.equal(await shown.textContent(), text);
      await isAsTyped(shown, typed);
    }
    await page.locator("#search").fill("700");
    await isAsTyped(page.locator(".excerpt", { hasText: "اتصل" }), PHONE);
  });
}

test("a language tag that is malformed hides no mail", async (context) => {
  const [me, samira] = [newWorker(), newWorker()];
  samira.run("send", me.address, "The road is open", "--wait");
  const { page } = await open(context, me, "en-US@posix");
  await page.locator("#conversations", { hasText: "The road is open" }).waitFor();
});
