// A roll call from both ends, and the list of what needs the worker, on a phone's screen.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { newWorker, start, world } from "./setting.js";
import { run } from "./world.js";

const ORDER = "Leave Goma by the north road before 14:00. The bridge at Sake is closed.";
const PHONE = { width: 360, height: 640 };

test("an order stays on top until it is answered, and the answer can be changed", async (context) => {
  const { amina, page, button, open, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  await page.context().grantPermissions(["geolocation"]);
  await page.context().setGeolocation({ latitude: -1.68, longitude: 29 });
  const top = (/** @type {string} */ hasText) => page.locator("#roll-calls", { hasText });
  const heard = () => (amina.run("sync"), amina.run("roll-call", "board")[1]);
  amina.run("group", "create", "Clinic", "Me", "--wait");
  amina.run("roll-call", "start", "Clinic", ORDER, "--wait");
  amina.run("send", "Me", "Bring the radio", "--urgent", "--wait");
  await button("What needs me (2)").waitFor();
  await screenshot("roll-call-list");
  await button("What needs me (2)").click();
  await screenshot("needs");
  await page.locator("#needs-list button", { hasText: "1 urgent message" }).click();
  await page.locator("#messages .sought", { hasText: "Bring the radio" }).waitFor();
  await top(ORDER).waitFor();
  await screenshot("roll-call-thread");

  await button("I need help").click();
  await top("You need help. That is saved").waitFor();
  assert.equal(heard().state, "needs_help");
  await screenshot("roll-call-asked");

  await button("Change or add").click();
  await page.locator("#answer-safe").check();
  await page.locator("#answer-note").fill("At the church");
  await button("Use my position").click();
  await page.waitForFunction(() => Object(document.getElementById("answer-position")).value);
  await screenshot("roll-call-answer");
  await button("Answer").click();
  await page.locator("#answering").waitFor({ state: "hidden" });
  await top("You need help").waitFor({ state: "hidden" });
  await screenshot("roll-call-waiting");
  // The phone is put away, which ends the answer's wait.
  await page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
    Reflect.deleteProperty(document, "hidden");
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await page.locator("#roll-calls").waitFor({ state: "hidden" });
  const { state, note, position } = heard();
  assert.deepEqual([state, note, position], ["safe", "At the church", { latitude: -1.68, longitude: 29 }]);
  await page.locator("#back").click();
  await open("Clinic");
  await top("You are safe. That is saved").waitFor();
});

test("an admin calls the roll, reminds the silent and exports the board", async (context) => {
  const { me, amina, page, answer, button, message, open, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  const [bosco, chantal, dede] = [newWorker(), newWorker(), newWorker()];
  me.run("group", "create", "Clinic", "Amina", bosco.address, chantal.address, dede.address, "--wait");
  await open("Clinic");
  await button("Details").click();
  await button("Start a roll call").click();
  await page.locator("#order").fill(ORDER);
  await screenshot("roll-call-start");
  await button("Call the roll").click();
  await page.locator("#roll-calls", { hasText: "No call for help as of" }).waitFor();
  for (const member of [bosco, chantal]) member.run("contact", "add", "Me", me.address);
  for (const member of [amina, bosco, chantal]) member.run("sync");
  amina.run("roll-call", "need-help", "--note", "=<b>Two</b> hurt, قرب الجسر", "--position", "-1.68,29.23", "--wait");
  await page.locator("#roll-calls", { hasText: "1 in need of help" }).waitFor();
  await screenshot("roll-call-own");
  await button("Board").click();
  await page.locator("#board-counts", { hasText: "2 Have it" }).waitFor();
  bosco.run("roll-call", "safe", "--wait");
  await page.locator("#board-counts", { hasText: "1 Safe" }).waitFor();
  assert.deepEqual(await page.locator("#board h3").allInnerTexts(), ["Need help", "Silent", "Have it", "Safe"]);
  await screenshot("roll-call-board");
  await page.locator("#board-search").fill("amina");
  await page.locator("#board .person").nth(1).waitFor({ state: "detached" });
  assert.match(await page.locator("#board .person").innerText(), /Amina[^]*<b>Two<\/b> hurt[^]*-1\.68, 29\.23/);

  const [download] = await Promise.all([page.waitForEvent("download"), button("Export CSV").click()]);
  assert.match(readFileSync(await download.path(), "utf8"), /^\ufeff"state".*\r\n"needs help","Amina",.*"'=<b>Two/);
  await button("Remind the silent").click();
  await answer("Remind");
  await message(ORDER).nth(1).waitFor();
  await button("Delete this roll call").click();
  await answer("Delete");
  await page.locator("#roll-calls").waitFor({ state: "hidden" });
});

const [NORTH, SOUTH] = ["Leave by the north road", "Leave by the south road"];

test("a correction goes on top for somebody who has answered, and a later call takes an earlier one off", async (context) => {
  const { amina, page, button, message, open, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  const top = (/** @type {string} */ hasText) => page.locator("#roll-calls", { hasText });
  const heard = () => (amina.run("sync"), amina.run("roll-call", "board")[1]);
  amina.run("group", "create", "Clinic", "Me", "--wait");
  amina.run("roll-call", "start", "Clinic", NORTH, "--wait");
  await top(NORTH).waitFor();
  amina.run("roll-call", "delete", "1");
  amina.run("roll-call", "start", "Clinic", SOUTH, "--wait");
  await top(SOUTH).waitFor();
  await button("More…").click();
  await page.locator("#answer-help").check();
  await page.locator("#answer-note").fill("Two hurt");
  await page.locator("#answer-position").fill("-1,68");
  await button("Answer").click();
  await page.getByText("a position is a latitude").waitFor();
  await screenshot("roll-call-half-a-position");
  await page.locator("#answer-position").fill("-1,68 29,23");
  await button("Answer").click();
  await top("You need help. That is saved").waitFor();
  assert.equal(await page.locator("#roll-calls .order").innerText(), SOUTH);
  await screenshot("roll-call-second-answered");

  amina.run("roll-call", "correct", "Stay indoors", "--wait");
  await top("Please answer again").waitFor();
  assert.equal(await page.locator("#roll-calls .order").innerText(), "Stay indoors");
  assert.deepEqual([heard().state, heard().answered_version], ["needs_help", 1]);
  await open("Clinic");
  await message(SOUTH).filter({ hasText: "no longer stands" }).waitFor();
  await screenshot("roll-call-corrected");
  await button("I still need help").click();
  await top("You need help. That is saved").waitFor();
  const { answered_version, note, position } = heard();
  assert.deepEqual([answered_version, note, position], [2, "Two hurt", { latitude: -1.68, longitude: 29.23 }]);

  amina.run("roll-call", "close", "--wait");
  await top("Closed").waitFor();
  assert.equal(await page.locator("#roll-calls .order").count(), 0);
});

test("a caller corrects and closes an order, and the board says who has which version, and as of when", async (context) => {
  const { me, amina, page, answer, button, open, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  const counts = (/** @type {string} */ hasText) => page.locator("#board-counts", { hasText }).waitFor();
  me.run("group", "create", "Clinic", "Amina", "--wait");
  me.run("roll-call", "start", "Clinic", NORTH, "--wait");
  amina.run("sync");
  amina.run("roll-call", "safe", "--wait");
  await open("Clinic");
  await page.locator("#roll-calls", { hasText: /No call for help as of \d/ }).waitFor();
  await screenshot("roll-call-as-of");
  await button("Board").click();
  await counts("1 Safe");
  await button("Correct the order").click();
  await page.locator("#correction").fill(SOUTH);
  await screenshot("roll-call-correcting");
  await button("Send the correction").click();
  await page.locator("#board-as-of", { hasText: /Version 2. Answers as of \d/ }).waitFor();
  await counts("0 Safe");
  assert.match(await page.locator("#board .person").innerText(), /Has only version 1[^]*Said safe to version 1/);
  await screenshot("roll-call-board-corrected");
  amina.run("sync");
  await counts("1 Have it");
  amina.run("roll-call", "safe", "--wait");
  await counts("1 Safe");
  await button("Close this roll call").click();
  await answer("Close it");
  await page.locator("#board-as-of", { hasText: "Closed" }).waitFor();
  amina.run("sync");
  assert.equal(amina.run("roll-call", "list")[0].closed, true);
});

test("a caller is told that their mailbox is full, still gets a call for help, and makes room", async (context) => {
  const { me, amina, page, answer, button, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  run("network", "--dir", world.network, "set", "--mailbox-bytes", "200000");
  me.run("group", "create", "Clinic", "Amina", "--wait");
  const fits = (/** @type {number} */ bytes) => {
    const text = randomBytes(bytes).toString("base64");
    const [{ state, row }] = amina.run("send", "Me", text, "--timeout", "3");
    if (state !== "saved") amina.run("cancel", String(row));
    return state === "saved";
  };
  for (const bytes of [45_000, 12_000, 4500]) while (fits(bytes));
  await page.locator("#room", { hasText: "full" }).waitFor();
  me.run("roll-call", "start", "Clinic", ORDER, "--wait");
  amina.run("sync");
  amina.run("roll-call", "need-help", "--wait");
  await page.locator("#roll-calls", { hasText: "1 in need of help" }).waitFor();
  await screenshot("mailbox-full");
  await page.locator("#make-room").click();
  await answer("Make room");
  await button("Make room").waitFor({ state: "hidden" });
  assert.ok(fits(45_000));
});

test("a corrected order passes for current in no list", async (context) => {
  const { me, amina, page, button } = await start(context);
  await page.setViewportSize(PHONE);
  amina.run("group", "create", "Clinic", "Me", "--wait");
  amina.run("roll-call", "start", "Clinic", NORTH, "--wait");
  amina.run("roll-call", "correct", SOUTH, "--wait");
  await page.locator("#roll-calls", { hasText: SOUTH }).waitFor();
  await page.locator("#show-needs").click();
  await page.locator("#needs-list", { hasText: SOUTH }).waitFor();
  assert.doesNotMatch(await page.locator("#needs-list").innerText(), /north/);
  await button("Done").click();

  await page.locator("#search").fill("north");
  assert.match(await page.locator("#hits button").innerText(), /no longer stands/);
  await button("Clear").click();

  me.run("delete", String(me.run("search", "south")[0].row));
  const preview = page.locator("#conversations a", { hasText: "Clinic" }).filter({ hasNotText: SOUTH });
  assert.doesNotMatch(await preview.innerText(), /north/);
});
