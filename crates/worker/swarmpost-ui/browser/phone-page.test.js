// The back button, drafts, and what a small screen or a keyboard must not hide.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { file, newWorker, start, world } from "./setting.js";
import { UI_ONLY, askCore, hands, run } from "./world.js";

test("the back button leads to the list and then out, however many conversations were opened", async (context) => {
  const { me, page, open } = await start(context);
  me.run("contact", "add", "Jonas", newWorker().address);
  for (const name of ["Amina", "Jonas", "Amina"]) {
    await open(name);
    await page.keyboard.press("Escape");
  }
  await open("Jonas");
  await open("Amina");
  await page.waitForURL(/#\w+$/);
  await page.goBack();
  await page.locator("#welcome").waitFor();
  await page.goBack();
  assert.equal(page.url(), "about:blank");
});

test("a draft outlives the page, and is gone once it is sent", async (context) => {
  const { page, message, open, write } = await start(context);
  page.on("dialog", (question) => question.accept());
  const reloaded = async () => {
    await page.waitForTimeout(2500);
    await page.reload();
    await open("Amina");
    return page.locator("#text").inputValue();
  };
  await open("Amina");
  await page.locator("#text").fill("A long report");
  assert.equal(await reloaded(), "A long report");
  await write("A long report.");
  await message("A long report.").waitFor();
  assert.equal(await reloaded(), "");
});

/** @param {import("playwright-core").Page} page */
async function reloadOnceStored(page) {
  await page.waitForTimeout(2500);
  await page.reload();
}

test("a draft keeps its file and its urgency through a reload, and they go with it", async (context) => {
  const { me, amina, page, button, message, open } = await start(context);
  page.on("dialog", (question) => question.accept());
  const bytes = randomBytes(5000);
  await open("Amina");
  await page.locator("#text").fill("The chart");
  await page.locator("#file").setInputFiles(file("wrong.png", randomBytes(5000)));
  await page.locator("#file").setInputFiles(file("chart.png", `${bytes.toString("hex")}`));
  await page.getByLabel("Original").check();
  await page.locator("#urgent").evaluate((box) => Object(box).click());
  await reloadOnceStored(page);
  await open("Amina");
  assert.equal(await page.locator("#chosen-name").textContent(), "chart.png");
  assert.deepEqual(me.run("outbox"), []);
  await button("Send").click();
  await message("The chart").getByText("Saved").waitFor();
  const [got, ...others] = amina.run("fetch");
  assert.deepEqual([got.text, got.urgent, got.file.bytes, others], ["The chart", true, 10_000, []]);
  await page.reload();
  await open("Amina");
  assert.ok(await page.locator("#chosen").isHidden());
});

test("a sent draft is gone from the store though the page can write nothing more", UI_ONLY, async (context) => {
  const { page, button, message, open } = await start(context);
  page.on("dialog", (question) => question.accept());
  await open("Amina");
  await page.locator("#text").fill("Only once");
  await page.waitForTimeout(2500);
  await page.route("**/api/call", (route) =>
    route.request().postData()?.includes("SetPageNote") ? route.fulfill({ json: null }) : route.continue(),
  );
  await button("Send").click();
  await message("Only once").getByText("Saved").waitFor();
  await page.reload();
  await open("Amina");
  assert.equal(await page.locator("#text").inputValue(), "");
});

test("a draft to a stranger outlives the stranger's last message", async (context) => {
  const { me, page, button, message } = await start(context);
  page.on("dialog", (question) => question.accept());
  const stranger = newWorker();
  stranger.run("send", me.address, "Who is this?", "--wait");
  await page.locator("nav").getByText("Who is this?").click();
  await page.locator("#text").fill("The nurse");
  const { conversations } = await askCore(page, "GetOverview", {});
  await askCore(page, "DeleteEvenUnsent", { row: conversations.find((/** @type {any} */ it) => it.request).last.row });
  await reloadOnceStored(page);
  await page.locator("nav").getByText("sp1q").click();
  await button("Send").click();
  await message("The nurse").getByText("Saved").waitFor();
  assert.equal(stranger.run("fetch")[0].text, "The nurse");
});

test("a held file that is edited in one tab and sent in another goes once", async (context) => {
  const { amina, page, button, open, write } = await start(context);
  await open("Amina");
  await page.locator("#file").setInputFiles(file("chart.png", randomBytes(5000)));
  await write("The chart");
  await button("Edit").click();
  await page.locator("#chosen").waitFor();
  const second = await page.context().newPage();
  await second.goto(page.url());
  await hands(second).button("Edit").click();
  await second.locator("#chosen").waitFor();
  await hands(second).button("Send").click();
  await hands(second).message("The chart").getByText("Saved").waitFor();
  await button("Send").click();
  await page.getByRole("alert").getByText("in another tab").waitFor();
  assert.equal(amina.run("fetch").length, 1);
});

test("details name, rename and remove a contact", async (context) => {
  const { me, page, answer, button, open } = await start(context);
  newWorker().run("send", me.address, "Hello", "--wait");
  await open("request");
  await button("Details").click();
  for (const name of ["Driver", "Jonas"]) {
    await page.getByLabel("What you call them").fill(name);
    await page.locator("#name-person").click();
    await page.locator("#title", { hasText: name }).waitFor();
  }
  await button("Remove contact").click();
  await answer("Remove");
  await page.locator("#title", { hasText: "sp1" }).waitFor();
});

test("an admin removes a member of a group that is too large to list", async (context) => {
  const { me, page, answer, button, open } = await start(context);
  me.run(
    "group",
    "create",
    "All",
    "Amina",
    ...Array.from({ length: 200 }, () => newWorker().address),
    "--timeout",
    "0",
  );
  await open("All");
  await page.locator("#subtitle", { hasText: "202 members" }).waitFor({ timeout: 120_000 });
  await button("Details").click();
  await page.getByLabel("Change a member").fill("Amina");
  await button("Find").click();
  await button("Remove").click();
  await answer("Remove");
  await page.locator("#subtitle", { hasText: "201 members" }).waitFor({ timeout: 120_000 });
});

test("one Delete is a tab stop, and Escape in an input method closes nothing", async (context) => {
  const { page, message, open, write } = await start(context);
  await open("Amina");
  for (const text of ["One", "Two", "Three"]) await write(text);
  await page.locator(".message.saved").nth(2).waitFor();
  await page.locator("#text").dispatchEvent("keydown", { key: "Escape", isComposing: true, bubbles: true });
  await page.locator("#text").press("Shift+Tab");
  await page.keyboard.press("ArrowUp");
  await message("Two").locator(":focus").waitFor();
  await page.keyboard.press("Shift+Tab");
  await page.locator("#scroller:focus").waitFor();
});

test("what was not sent still shows once the program has ended", UI_ONLY, async (context) => {
  const { me, page, open, write } = await start(context);
  await open("Amina");
  await page.locator("#file").setInputFiles(file("chart.png", randomBytes(5000)));
  await write("The chart");
  await page.locator(".unqueued").getByText("Not sent").waitFor();
  await page.keyboard.press("Escape");
  await world.stop(me.home, "SIGKILL");
  await open("Amina");
  await page.locator(".unqueued", { hasText: "The chart" }).waitFor();
});

test("a refused message says so in the list", async (context) => {
  const { page, open, write } = await start(context);
  run("network", "--dir", world.network, "set", "--mailbox-bytes", "20000");
  await open("Amina");
  await page.locator("#file").setInputFiles(file("survey.bin", randomBytes(200_000)));
  await write("The survey");
  await page.locator("nav .tag", { hasText: "refused" }).waitFor();
});
