// What the page shows is so, and what it calls read has been on screen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { newWorker, sender, start, world } from "./setting.js";

/**
 * The numbers of the texts that are on screen.
 * @param {import("playwright-core").Page} page
 */
function onScreen(page) {
  return page.locator("#scroller").evaluate((scroller) => {
    const frame = scroller.getBoundingClientRect();
    const texts = [...scroller.querySelectorAll(".message .text")].filter((text) => {
      const { top, bottom } = text.getBoundingClientRect();
      return bottom > frame.top && top < frame.bottom;
    });
    return texts.map((text) => Number(text.textContent?.match(/\d+/)));
  });
}

test("only what has been on screen is read", async (context) => {
  const { me, amina, page, answer, button, message, open, screenshot } = await start(context);
  const [send, unread] = [await sender(amina), () => me.run("history")[0].unread];
  await send(60);
  await page.locator("nav .unread", { hasText: "60" }).waitFor();
  await open("Amina");
  await page.locator("nav .unread", { hasText: /^[45]\d$/ }).waitFor();
  await screenshot("unread");
  const left = unread();
  assert.ok(left >= 60 - (await onScreen(page)).length - 1, `${left} are unread`);

  await button("Details").click();
  await send(1);
  await message("Reading 61.").waitFor();
  await setTimeout(1500);
  assert.equal(unread(), left + 1);
  await page.keyboard.press("Escape");
  await page.locator("nav .unread", { hasText: new RegExp(`^${left}$`) }).waitFor();

  await button("Go to the first").click();
  await message("Reading 1.").waitFor();
  assert.equal((await onScreen(page))[0], 1);
  await button("Mark all as read").click();
  await answer("Mark as read");
  await page.locator("nav .unread").waitFor({ state: "detached" });
});

test("a backlog is read on from an urgent message to its end, and new mail moves nothing", async (context) => {
  const { me, amina, page, button, message, open, screenshot } = await start(context);
  const send = await sender(amina);
  await send(1, true);
  await send(259);
  me.run("sync");
  await page.locator("nav li", { hasText: "Reading 260." }).waitFor();
  await open("Amina");
  await button("Show").click();
  await message("Reading 1.").waitFor();
  await page.locator("nav .tag", { hasText: "urgent" }).waitFor({ state: "detached" });
  for (const number of [100, 150, 200, 250, 260]) {
    await button("Show later messages").scrollIntoViewIfNeeded();
    const [top] = await onScreen(page);
    await button("Show later messages").click();
    await message(`Reading ${number}.`).waitFor();
    assert.equal((await onScreen(page))[0], top);
  }
  await screenshot("reading-on");

  const [top] = await onScreen(page);
  await send(70);
  await page.locator("nav li", { hasText: "Reading 330." }).waitFor();
  await setTimeout(1000);
  assert.equal((await onScreen(page))[0], top);
  await button("Jump to the latest").click();
  await message("Reading 330.").waitFor();
  assert.equal((await onScreen(page)).at(-1), 330);
});

test("a leave is not called done while it waits on the device", async (context) => {
  const { me, amina, page, answer, button, open, screenshot } = await start(context);
  amina.run("group", "create", "Wells", me.address, "--wait");
  me.run("group", "create", "Depot", amina.address, "--wait");
  await open("Wells");
  await page.locator("#subtitle", { hasText: "2 members" }).waitFor();
  me.run("sync");
  world.down();
  try {
    for (const [name, verb] of [
      ["Wells", "Leave group"],
      ["Depot", "Close group"],
    ]) {
      await open(name);
      await button("Details").click();
      await button(verb).click();
      await answer(verb);
      await page.locator("#closed").waitFor();
      assert.match(await page.locator("#closed").innerText(), /still in this group/);
    }
    await screenshot("leaving");
  } finally {
    world.up();
  }
  await page.locator("#closed", { hasText: /You left|closed this/ }).waitFor({ timeout: 120_000 });
  await open("Wells");
  await page.getByText("You left this group.").waitFor({ timeout: 120_000 });
});

test("a group's details follow its members' names, and list no change that is done", async (context) => {
  const { me, amina, page, button, open } = await start(context);
  me.run("group", "create", "Depot", amina.address, "--wait");
  await open("Depot");
  await button("Details").click();
  await page.locator("#details-body li", { hasText: "Amina" }).waitFor();
  me.run("contact", "add", "Driver", amina.address);
  await page.locator("#details-body li", { hasText: "Driver" }).waitFor();

  const left = await page.evaluate(async () => {
    const { make, showAll } = await import(new URL("dom.js", location.href).href);
    const list = make("ul", {});
    for (const lines of [["Waiting", "Waiting"], ["Waiting", "Waiting"], []])
      showAll(list, lines, () => make("li", {}));
    return list.children.length;
  });
  assert.equal(left, 0);
});

test("posts written offline stand after the changes that were made before them", async (context) => {
  const { me, amina, page, message, open, screenshot } = await start(context);
  me.run("contact", "add", "Carol", newWorker().address);
  me.run("group", "create", "Depot", amina.address, "Carol", "--wait");
  world.down();
  try {
    me.run("group", "remove", "Depot", "Carol", "--timeout", "0");
    me.run("send", "Depot", "Not for Carol", "--timeout", "0");
    me.run("group", "create", "Wells", amina.address, "--timeout", "0");
    me.run("send", "Wells", "Welcome", "--timeout", "0");
  } finally {
    world.up();
  }
  for (const [name, event, text] of [
    ["Depot", "you removed Carol", "Not for Carol"],
    ["Wells", "you made the group", "Welcome"],
  ]) {
    await open(name);
    await message(text).getByText("Saved").waitFor({ timeout: 120_000 });
    await page.locator(`.event:has-text("${event}") ~ .message`, { hasText: text }).waitFor();
  }
  await screenshot("order");
});

test("on a second device the worker's own posts are theirs, and are not unread", async (context) => {
  const { me, amina, page, message, open } = await start(context);
  me.run("group", "create", "Depot", amina.address, "--wait");
  me.run("send", "Depot", "From the laptop", "--wait");
  me.run("sync");
  const second = world.restored(me.home);
  second.run("sync");
  assert.equal(second.run("history")[0].unread, 0);
  await page.goto(await world.serve(second.home));
  await open("Depot");
  assert.match((await message("From the laptop").getAttribute("class")) ?? "", /\bmine\b/);
});

test("a text that is taller than the screen is not read until its start has been shown", async (context) => {
  const { me, amina, page, button, message, open } = await start(context);
  amina.run("send", "Me", `Leave now\n${"More\n".repeat(150)}`, "--urgent", "--wait");
  await page.locator("nav .unread").waitFor();
  await open("Amina");
  await message("Leave now").waitFor();
  await setTimeout(3000);
  assert.equal(me.run("history")[0].unread, 1);
  await button("Show").click();
  await page.locator("nav .unread").waitFor({ state: "detached" });
});
