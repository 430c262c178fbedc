// Small things that a worker would notice.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { browser, file, newWorker, start, world } from "./setting.js";
import { UI_ONLY, hands, measure } from "./world.js";

const DAY = 24 * 3600 * 1000;

/** @param {string} name */
const sample = (name) => readFileSync(new URL(`../../swarmpost-pack/tests/samples/${name}`, import.meta.url));

test("nothing that a browser records lets another caller in", UI_ONLY, async (context) => {
  const { me, amina, page, message, open } = await start(context);
  amina.run("send", "Me", "The list", "--file", file("names.txt", "Jonas"), "--wait");
  await open("Amina");
  const saved = page.waitForEvent("download");
  await message("The list").getByText("names.txt").click();
  assert.match((await saved).url(), /^blob:/);
  const link = page.url().split("#")[0];
  for (const path of ["api/state", "api/call", `api/files/${me.run("history", "Amina")[0].row}`]) {
    assert.equal((await fetch(link + path)).status, 403, path);
  }
  const other = await browser.newPage();
  await other.goto(link);
  await other.getByText("another browser has used it").waitFor();
  assert.equal(await other.locator("nav li").count(), 0);
  await other.close();

  const again = await page.context().newPage();
  await page.close();
  await again.goto(link);
  await again.locator("nav li", { hasText: "The list" }).waitFor();
});

test("a note to oneself shows once, and goes whole", async (context) => {
  const { me, page, answer, button, message, write } = await start(context);
  me.run("send", me.address, "Fuel on Friday");
  await page.locator("nav li", { hasText: "Fuel on Friday" }).locator(".name").click();
  await message("Fuel on Friday").getByText("Saved").waitFor();
  assert.equal(me.run("fetch").length, 1);
  await write("Tyres");
  await message("Tyres").getByText("Saved").waitFor();
  assert.equal(await message("Fuel on Friday").count(), 1);
  assert.equal(await page.locator("nav .unread").count(), 0);
  await button("Delete").first().click();
  await answer("Delete");
  await message("Fuel on Friday").waitFor({ state: "detached" });
});

test(
  "a deleted text leaves the list, the focus stays near, and a store that was set aside is named",
  UI_ONLY,
  async (context) => {
    const { me, page, answer, button, message, open } = await start(context);
    newWorker().run("send", me.address, "The safe house", "--wait");
    writeFileSync(join(me.home, "damaged-1-mail.db"), "");
    await open("request");
    await page.locator("#text").fill("Who is this?");
    await button("Delete").press("Enter");
    await answer("Delete");
    await message("The safe house").waitFor({ state: "detached" });
    await page.locator("nav li", { hasText: "The safe house" }).waitFor({ state: "detached" });
    await page.locator("#scroller:focus").waitFor();
    await page.getByRole("alert").getByText("damaged-1-mail.db").waitFor();
  },
);

test("a removed member is not listed as one", async (context) => {
  const { me, amina, page, button, open, screenshot } = await start(context);
  amina.run("group", "create", "Wells", me.address, "--wait");
  await open("Wells");
  await button("Details").click();
  await page.locator("#details-body li", { hasText: "You" }).waitFor();
  amina.run("group", "remove", "Wells", me.address, "--wait");
  await page.getByText("You were removed from this group.").waitFor();
  await page.locator("#details-body li", { hasText: "You" }).waitFor({ state: "detached" });
  assert.doesNotMatch(await page.locator("#subtitle").innerText(), /2 members/);
  await screenshot("removed-details");
});

test("a video that is edited can still go without its location, and one with none is not asked about", async (context) => {
  const { amina, page, button, message, open, write } = await start(context);
  await open("Amina");
  await page.locator("#file").setInputFiles(file("well.mp4", sample("located.mp4")));
  await page.getByLabel("Original").check();
  await write("The well");
  await button("Send with location").waitFor();
  await button("Edit").click();
  // Until the file is back in the box, this is hidden and unchecked, and `uncheck` would not wait.
  await page.getByLabel("Original").waitFor();
  await page.getByLabel("Original").uncheck();
  await button("Send").click();
  await message("The well").getByText("Saved").waitFor();
  const stripped = readFileSync(amina.run("fetch")[0].path);
  assert.notDeepEqual(stripped, sample("located.mp4"));

  await page.locator("#file").setInputFiles(file("plain.mp4", stripped));
  await page.getByLabel("Original").check();
  await write("No place");
  await message("No place").getByText("Saved").waitFor();
});

test("a document is asked about if a photo in it has a location", async (context) => {
  const { amina, page, button, message, open, write } = await start(context);
  await open("Amina");
  await page.locator("#file").setInputFiles(file("report.docx", sample("documents/located.docx")));
  await write("The report");
  await page.locator(".unqueued").getByText("holds a picture or video that says where").waitFor();
  await button("Send with location").click();
  await message("The report").getByText("Saved").waitFor();
  assert.deepEqual(readFileSync(amina.run("fetch")[0].path), sample("documents/located.docx"));
});

test("a time gets its date after midnight", async (context) => {
  const { amina, page, message, open } = await start(context);
  amina.run("send", "Me", "Good night", "--wait");
  await open("Amina");
  await message("Good night").waitFor();
  await page.clock.setFixedTime(Date.now() + DAY);
  amina.run("send", "Me", "Good morning", "--wait");
  await message("Good night")
    .locator(".meta", { hasText: /\d, \d/ })
    .waitFor();
});

test("a double click adds a member once", UI_ONLY, async (context) => {
  const { me, page, button, open } = await start(context);
  me.run("group", "create", "Depot", "--wait");
  let actions = 0;
  await open("Depot");
  await button("Details").click();
  await page.getByLabel("Add a member").fill("Amina");
  page.on("request", (request) => void (actions += Number(request.postData()?.includes("ChangeGroup") ?? 0)));
  await button("Add member").dblclick();
  await page.locator("#details-body li", { hasText: "Amina" }).waitFor();
  assert.equal(actions, 1);
});

test("a post that a closed group will never take is not said to be tried again", async (context) => {
  const { me, amina, page, message, open, screenshot } = await start(context);
  amina.run("group", "create", "Wells", me.address, "--wait");
  me.run("sync");
  await world.stop(me.home, "SIGINT");
  amina.run("group", "leave", "Wells", "--close", "--wait");
  world.down();
  try {
    me.run("send", "Wells", "Too late", "--timeout", "0");
  } finally {
    world.up();
  }
  await page.goto(await world.serve(me.home));
  await open("Wells");
  await page.getByText("The admin closed this group.").waitFor({ timeout: 120_000 });
  await message("Too late")
    .getByText(/(Refused|Not sent)(?!.*Trying again)/)
    .waitFor();
  await screenshot("closed");
});

test("on a phone Delete shows, and names break between words", async (context) => {
  const [me, amina] = [newWorker(), newWorker()];
  me.run("contact", "add", "Abdirahman Mohamed", amina.address);
  me.run("group", "create", "Depot", amina.address, "--wait");
  me.run("send", "Depot", "Fuel on Friday", "--wait");
  const page = await browser.newPage({ viewport: { width: 360, height: 700 }, hasTouch: true, isMobile: true });
  context.after(() => page.close());
  const { button, open, screenshot } = hands(page);
  await page.goto(await world.serve(me.home));
  await open("Depot");
  assert.equal(await measure(button("Delete"), (button) => getComputedStyle(button).opacity), "1");
  await button("Details").tap();
  const lines = await measure(page.locator("#details-body bdi", { hasText: "Abdirahman" }), (name) => {
    const word = new Range();
    word.setStart(/** @type {Node} */ (name.firstChild), 0);
    word.setEnd(/** @type {Node} */ (name.firstChild), "Abdirahman".length);
    return word.getClientRects().length;
  });
  assert.equal(lines, 1);
  await screenshot("phone-details");
});

test("a stranger's group cannot pass for a contact by a look-alike letter or a blank", async (context) => {
  const { me, page } = await start(context);
  for (const name of ["\u0410mina", "Amina\u2800"]) newWorker().run("group", "create", name, me.address, "--wait");
  await page.locator("nav li", { hasText: "group" }).nth(1).waitFor();
  for (const name of await page.locator("nav li:has(.tag) .name bdi").allTextContents()) assert.match(name, /-\d$/);
});

test("nor by a look-alike that has an accent", async (context) => {
  const { me, page } = await start(context);
  me.run("contact", "add", "Zo\u00eb", newWorker().address);
  newWorker().run("group", "create", "Zo\u0451", me.address, "--wait");
  const name = page.locator("nav li:has(.tag) .name bdi");
  await name.waitFor();
  assert.match(await name.innerText(), /-\d$/);
});

test("no field lets the browser keep what is typed in it", async (context) => {
  const { page } = await start(context);
  const fields = page.locator(":is(textarea, input):not([type=checkbox], [autocomplete=off])");
  assert.deepEqual(await fields.evaluateAll((found) => found.map(({ id }) => id)), []);
});

test("the page works where sites may save nothing", UI_ONLY, async (context) => {
  const [me, tabs] = [newWorker(), await browser.newContext()];
  context.after(() => tabs.close());
  me.run("contact", "add", "Amina", newWorker().address);
  await tabs.addInitScript(() => {
    navigator.locks.request = () => Promise.reject(new DOMException("Denied", "SecurityError"));
  });
  const page = await tabs.newPage();
  await page.goto(await world.serve(me.home));
  await page.locator("nav li", { hasText: "Amina" }).waitFor();
});

test("an urgent long text is not read by its placeholder", async (context) => {
  const { me, amina, page, message, open } = await start(context);
  me.run("low-data", "on");
  await open("Amina");
  amina.run("send", "Me", "Evacuate. ".repeat(1200), "--urgent", "--wait");
  amina.run("send", "Me", "Did you see?", "--wait");
  await message("Did you see?").waitFor();
  await page.waitForTimeout(2000);
  assert.equal(me.run("history")[0].urgent, true);
});

test("a click is not lost to a redraw between press and release", async (context) => {
  const { me, amina, page, button, message, open } = await start(context);
  me.run("low-data", "on");
  amina.run("send", "Me", "Survey", "--file", file("survey.bin", Buffer.alloc(90_000)), "--no-compress", "--wait");
  await open("Amina");
  await message("Survey").getByRole("button", { name: "Fetch" }).waitFor();
  await button("Delete").hover();
  // The press sets no timer, so it lasts for as long as the file takes.
  const pressed = await page.evaluateHandle(() => {
    const start = window.setTimeout;
    /** @type {Element[]} A redraw just before the press is harmless, so the press itself names its button. */
    const targets = [];
    /** @param {Event} event */
    const onPress = ({ target }) => {
      if (target instanceof Element) targets.push(target);
      window.setTimeout = /** @type {any} */ (() => 0);
      start(() => (window.setTimeout = start));
    };
    window.addEventListener("pointerdown", onPress, { capture: true, once: true });
    return targets;
  });
  await page.mouse.down();
  me.run("low-data", "off");
  me.run("sync");
  await page.locator("#used", { hasNotText: "Low-data" }).waitFor();
  await page.waitForTimeout(1500);
  assert.deepEqual(await pressed.evaluate(([one]) => [one.textContent, one.isConnected]), ["Delete", true]);
  await page.mouse.up();
  await page.getByRole("alertdialog").waitFor();
  await message("Survey").locator(".save").waitFor();
});

test("a conversation that is being tapped stays in the list until it is let go", async (context) => {
  const { page } = await start(context);
  await page.locator("nav li").waitFor();
  const stays = await page.evaluate(async () => {
    const { showConversations } = await import(new URL("conversations.js", location.href).href);
    const link = document.querySelector("#conversations a");
    link?.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true }));
    showConversations([], "");
    return link?.isConnected;
  });
  assert.ok(stays);
});
