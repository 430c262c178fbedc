// Correcting, withdrawing, replying and receipts, on a phone's screen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { browser, file, newWorker, start, world } from "./setting.js";
import { hands, run } from "./world.js";

const PHONE = { width: 360, height: 640 };

/**
 * A worker's conversation, once it is as `holds` wants it.
 * @param {ReturnType<typeof newWorker>} worker
 * @param {(lines: any[]) => unknown} holds
 */
async function historyOnce(worker, holds) {
  for (let tries = 0; ; tries++) {
    worker.run("sync");
    const lines = worker.run("history", "Me");
    if (holds(lines)) return lines;
    assert.ok(tries < 60, JSON.stringify(lines));
    await setTimeout(500);
  }
}

test("one's own message is corrected and withdrawn, and a colleague's old words never pass for current", async (context) => {
  const { amina, page, button, answer, message, open, write, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  const [{ row }] = amina.run("send", "Me", "Take the north road", "--urgent", "--wait");
  await open("Amina");
  await message("north road").waitFor();
  assert.equal(await button("Change").count(), 0);
  amina.run("correct", String(row), "Take the south road", "--wait");
  await page.locator(".urgent", { hasText: "south road" }).getByText("Corrects an earlier message").click();
  await page.locator(".sought:not(.urgent) del", { hasText: "north road" }).waitFor();
  await screenshot("corrected");
  amina.run("withdraw", String(row), "--wait");
  await message("Withdraws an earlier message").waitFor();
  assert.doesNotMatch((await page.locator("body").textContent()) ?? "", /(north|south) road/);

  await write("Meet at 5");
  await message("Meet at 5").getByText("Saved").waitFor();
  await button("Change").click();
  await page.getByLabel("New words").fill("x".repeat(7001));
  await button("Send correction").click();
  await page.getByRole("alert").getByText("withdraw the message").waitFor();
  await page.getByLabel("New words").fill("Meet at <b>6</b>");
  await screenshot("correcting");
  await button("Send correction").click();
  await historyOnce(amina, (lines) => lines.at(-1).text === "Meet at <b>6</b>" && lines.at(-2).superseded);
  await message("Meet at <b>6</b>").getByRole("button", { name: "Change" }).click();
  await button("Withdraw").click();
  await answer("Withdraw");
  await historyOnce(amina, (lines) => lines.at(-2).withdrawn);
});

test("a reply outlasts a reload as a draft, leads to its message, and loses its quote with it", async (context) => {
  const { amina, page, button, message, open, write, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  const [{ row }] = amina.run("send", "Me", "Is there fuel?", "--wait");
  await open("Amina");
  await message("Is there fuel?").waitFor();
  await button("Delete").press("ArrowLeft");
  await page.keyboard.press("Enter");
  await page.keyboard.type("Two drums");
  await page.locator("#replied", { hasText: "Is there fuel?" }).waitFor();
  await screenshot("replying");
  await setTimeout(2000);
  page.on("dialog", (dialog) => dialog.accept());
  await page.reload();
  await page.locator("#replied", { hasText: "Is there fuel?" }).waitFor();
  await page.locator("#file").setInputFiles(file("stock.csv", "drums,2"));
  await button("Send").click();
  await message("Two drums").locator(".quote", { hasText: "Amina" }).click();
  await page.locator(".sought:not(.mine)", { hasText: "Is there fuel?" }).waitFor();
  await write("Unrelated");
  const lines = await historyOnce(amina, (lines) => lines.length === 3);
  assert.deepEqual(
    lines.map((line) => line.reply_to?.row),
    [undefined, row, undefined],
  );

  await message("Is there fuel?").first().getByRole("button", { name: "Reply" }).click();
  amina.run("withdraw", String(row), "--wait");
  await message("Two drums").getByText("This message was withdrawn").waitFor();
  await page.locator("#replied", { hasText: "This message was withdrawn" }).waitFor();
  assert.doesNotMatch((await page.locator("body").textContent()) ?? "", /fuel/);
});

test("a cancelled reply is written again as a reply, and a cancelled correction not as a plain message", async (context) => {
  const { amina, page, button, message, open, write } = await start(context);
  await page.setViewportSize(PHONE);
  amina.run("send", "Me", "Is there fuel?", "--wait");
  await open("Amina");
  await write("Meet at 5");
  await message("Meet at 5").getByText("Saved").waitFor();
  await message("Is there fuel?").getByRole("button", { name: "Reply" }).click();
  world.down();
  context.after(() => world.up());
  await page.locator("#link:not(.online)").waitFor();

  await write("Two drums");
  await message("Two drums").getByRole("button", { name: "Cancel" }).click();
  await button("Write it again").click();
  await page.locator("#replied", { hasText: "Is there fuel?" }).waitFor();

  await message("Meet at 5").getByRole("button", { name: "Change" }).click();
  await page.getByLabel("New words").fill("Meet at 6");
  await button("Send correction").click();
  await message("Meet at 6").getByRole("button", { name: "Cancel" }).click();
  await message("Meet at 6").getByText("Cancelled").waitFor();
  assert.equal(await message("Meet at 6").getByRole("button", { name: "Write it again" }).count(), 0);
});

test("“Got it” reaches its sender, and an expired message goes again and is delivered", async (context) => {
  const { amina, page, button, message, open, write, screenshot } = await start(context);
  const retention = (/** @type {string} */ time) =>
    run("network", "set", "--dir", world.network, "--retention", time, "--yes");
  await page.setViewportSize(PHONE);
  amina.run("send", "Me", "Leave now", "--urgent", "--wait");
  await open("Amina");
  await button("Got it").click();
  await message("Leave now").getByText("You said “Got it”").waitFor();
  await historyOnce(amina, ([order]) => order.receipt === "acknowledged");

  retention("10s");
  context.after(() => retention("14d"));
  await page.getByLabel("Urgent").check();
  await write("The bridge is down");
  // A device learns the retention with its mail.
  for (let tries = 0; !(await button("Send again").isVisible()); tries++) {
    assert.ok(tries < 30);
    amina.run("send", "Me", "Any news?", "--wait");
    await setTimeout(2000);
  }
  await message("The bridge is down").getByText("Expired, not confirmed").waitFor();
  await screenshot("expired");
  await button("Send again").click();
  await message("The bridge is down").getByText("Saved").waitFor();
  await historyOnce(amina, (lines) => lines.some(({ text }) => text === "The bridge is down"));
  amina.run("send", "Me", "Thanks", "--wait");
  await message("The bridge is down").getByText("Delivered").waitFor();
});

test("each of those can be done in Arabic, by finger", async (context) => {
  const [me, amina] = [newWorker(), newWorker()];
  me.run("contact", "add", "أمينة", amina.address);
  amina.run("contact", "add", "Me", me.address);
  amina.run("send", "Me", "غادروا الآن", "--urgent", "--wait");
  const tabs = await browser.newContext({ locale: "ar-SD", viewport: PHONE, hasTouch: true, isMobile: true });
  context.after(() => tabs.close());
  const page = await tabs.newPage();
  const { button, answer, message, open, screenshot } = hands(page);
  await page.goto(await world.serve(me.home));
  await open("أمينة");
  await button("وصلتني").tap();
  await button("رد").tap();
  await page.locator("#text").fill("سنغادر في الخامسة");
  await page.locator("#send").tap();
  await button("تغيير").tap();
  await page.locator("#change-text").fill("سنغادر في السادسة");
  await screenshot("correcting-ar");
  await button("إرسال التصحيح").tap();
  await historyOnce(amina, (lines) => lines[0].receipt === "acknowledged" && lines[1]?.reply_to && lines[2]?.revises);
  amina.run("send", "Me", "حسنًا", "--wait");
  await message("السادسة").getByText("تم التسليم").waitFor();
  await screenshot("letters-ar");
  assert.ok(await page.locator("#scroller").evaluate((all) => all.scrollWidth <= all.clientWidth));
  await button("تغيير").tap();
  await button("سحب").tap();
  await answer("سحب");
  await historyOnce(amina, (lines) => lines[2].withdrawn);
});
