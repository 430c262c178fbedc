// The page in each language, on a phone's screen.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { po } from "gettext-parser";

import { browser, newWorker, world } from "./setting.js";
import { hands, measure, noteErrors } from "./world.js";

/** What users write here has no Latin letter, so that any English on an Arabic page stands out. */
const [NAME, GROUP, ORDER] = ["Оксана", "Клініка", "Їдьте північною дорогою до 14:00!"];

/** @param {string} code */
function wordsOf(code) {
  const file = readFileSync(new URL(`../../swarmpost-languages/catalogues/${code}.po`, import.meta.url));
  const all = po.parse(file).translations[""];
  return (/** @type {string} */ english, form = 0) => all[english].msgstr[form];
}

/**
 * A worker who has been called in a group of three.
 * @param {import("node:test").TestContext} context
 * @param {string} locale
 */
async function called(context, locale) {
  const [me, caller] = [newWorker(), newWorker()];
  me.run("contact", "add", NAME, caller.address);
  caller.run("group", "create", GROUP, me.address, newWorker().address, "--wait");
  caller.run("roll-call", "start", GROUP, ORDER, "--wait");
  const tabs = await browser.newContext({ locale, viewport: { width: 360, height: 640 }, hasTouch: true });
  const page = await tabs.newPage();
  /** @type {string[]} */
  const errors = [];
  noteErrors(page, errors);
  context.after(() => tabs.close().then(() => assert.deepEqual(errors, [])));
  await page.goto(await world.serve(me.home));
  await page.locator("#roll-calls", { hasText: ORDER }).waitFor();
  return { me, caller, page, ...hands(page) };
}

/**
 * What is cut off or sticks out of the screen.
 * @param {import("playwright-core").Page} page
 */
const misfits = (page) =>
  page.$$eval("button, label, h2, p", (all) =>
    all.flatMap((one) => {
      const { left, right } = one.getBoundingClientRect();
      const isCut = one.matches("button") && one.scrollWidth > one.clientWidth + 1;
      return one.checkVisibility() && (left < 0 || right > innerWidth || isCut) ? [one.textContent] : [];
    }),
  );

for (const locale of ["ar-SD", "es-CO", "fr-CD", "ht-HT", "sw-KE", "uk-UA"]) {
  test(`a browser in ${locale} has that language, and its worker asks for help`, async (context) => {
    const [code, say] = [locale.slice(0, 2), wordsOf(locale.slice(0, 2))];
    const { caller, page, button, open, screenshot } = await called(context, locale);
    assert.equal(await page.locator("html").getAttribute("lang"), code);
    /** @param {string} name */
    const look = async (name) => {
      await screenshot(`${code}-${name}`);
      assert.deepEqual(await misfits(page), []);
      if (code !== "ar") return;
      const text = await page.locator("body").innerText();
      const latin = text.replace(/Swarmpost|sp1\S+|English|Español|Français|Kreyòl ayisyen|Kiswahili/g, "");
      assert.deepEqual(latin.match(/[a-z]{2,}/gi), null);
    };
    await look("list");
    await button(say("I need help")).click();
    await page.locator("#roll-calls", { hasText: say("That is saved for them.") }).waitFor();
    caller.run("sync");
    assert.equal(caller.run("roll-call", "board")[1].state, "needs_help");
    await open(GROUP);
    await page.locator(".message", { hasText: say("Roll call:") }).waitFor();
    await look("thread");
    await button(say("Change or add")).click();
    await page.locator("#answer-position").fill("200 200");
    await button(say("Answer")).click();
    // That error is the core's.
    await page.getByRole("alert").getByText("29.23").waitFor();
    assert.doesNotMatch(await page.getByRole("alert").innerText(), /a position is/);
    await look("answer");
    await page.reload();
    await page.locator("#back").click();
    await button(say("Me")).click();
    await page.locator("#me .language p").waitFor();
    await look("me");
    await button(say("Mail by courier")).click();
    await page.locator("#courier[open]").waitFor();
    await look("courier");
    await page.getByText(say("I am the driver")).click();
    await look("driver");
  });
}

test("Arabic is mirrored and has its own plurals and digits, and users' text keeps its direction", async (context) => {
  const { page, open } = await called(context, "ar-SD");
  await open(GROUP);
  await page.locator("#subtitle", { hasText: "٣ أعضاء" }).waitFor();
  assert.ok(((await page.locator("#back").boundingBox())?.x ?? 0) > 180);
  const direction = (/** @type {string} */ what) => page.$eval(what, (one) => getComputedStyle(one).direction);
  assert.deepEqual([await direction("#roll-calls h2"), await direction("#roll-calls .order")], ["rtl", "ltr"]);
  // A quoted name is set into a sentence, and its marks must not run the other way.
  const [opening, closing] = await page.$eval("#roll-calls h2", ({ firstChild: text }) =>
    ["«", "»"].map((mark) => {
      const [range, place] = [new Range(), Object(text).data.indexOf(mark)];
      range.setStart(Object(text), place);
      range.setEnd(Object(text), place + 1);
      return range.getBoundingClientRect().x;
    }),
  );
  assert.ok(opening > closing);
});

test("a closed roll call and an urgent voice note are listed in the worker's language", async (context) => {
  const say = wordsOf("ar");
  const { me, caller, page, button } = await called(context, "ar-SD");
  caller.run("contact", "add", "Me", me.address);
  me.run("group", "create", "Склад", NAME, "--wait");
  me.run("roll-call", "start", "Склад", ORDER, "--wait");
  caller.run("sync");
  caller.run("roll-call", "need-help", "--wait");
  me.run("roll-call", "close", "--wait");
  const note = new URL("../../swarmpost-pack/tests/samples/chromium.webm", import.meta.url).pathname;
  caller.run("send", me.address, "--voice", note, "--urgent", "--wait");
  await page.locator("#roll-calls .danger").waitFor();
  await button(say("Board")).click();
  await page.locator("#board-as-of", { hasText: say("Closed") }).waitFor();
  assert.doesNotMatch(await page.locator("#board-order").innerText(), /[a-z]/);
  await page.keyboard.press("Escape");
  await page.locator("#show-needs").click();
  await page.locator("#needs-list li").nth(2).waitFor();
  assert.doesNotMatch(await page.locator("#needs-list").innerText(), /[a-z]/);
});

test("a board's counts break no long word", async (context) => {
  const { me, page, button, open, screenshot } = await called(context, "uk-UA");
  me.run("group", "create", "Склад", NAME, "--wait");
  me.run("roll-call", "start", "Склад", ORDER, "--wait");
  await open("Склад");
  await button(wordsOf("uk")("Board")).click();
  const lines = await measure(page.locator("#board-counts .needs_help"), ({ lastChild: text }) => {
    const firstWord = new Range();
    firstWord.setStart(Object(text), 1);
    firstWord.setEnd(Object(text), Object(text).data.indexOf(" ", 1));
    return firstWord.getClientRects().length;
  });
  await screenshot("uk-board");
  assert.equal(lines, 1);
});

test("a worker's choice outranks the browser's, and lasts", async (context) => {
  const { page, button } = await called(context, "en-GB");
  await button("Me").click();
  assert.equal(await page.locator("#me .language p").count(), 0);
  await page.locator("#me").getByLabel("Language").selectOption("ht");
  await button("Mwen bezwen èd").waitFor();
  await page.reload();
  await button("Mwen").click();
  await page.locator("#me").getByLabel("Lang").selectOption("en");
  await button("I need help").waitFor();
});

test("a packed file's button stays in sight under long words", async (context) => {
  const say = wordsOf("es");
  const { page, button } = await called(context, "es-CO");
  world.down();
  context.after(() => world.up());
  await button(say("I need help")).click();
  await button(say("Courier")).click({ timeout: 120_000 });
  await button(say("Pack a file for the driver")).click();
  await button(say("Save")).waitFor();
  await page.locator("#courier-delay").waitFor();
  const [save, dialog] = [await button(say("Save")).boundingBox(), await page.locator("#courier").boundingBox()];
  assert.ok(save && dialog && save.y + save.height <= dialog.y + dialog.height, JSON.stringify([save, dialog]));
});
