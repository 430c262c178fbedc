// The web app as a worker's second device.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Phone } from "./phone.js";
import { newWorker, world } from "./setting.js";
import { askCore } from "./world.js";

test("a phone is linked by its code, never holds the phrase, and keeps in step", async (context) => {
  const [phone, laptop, amina] = [await Phone.of(context, world), newWorker(), newWorker()];
  laptop.run("contact", "add", "Amina", amina.address);
  laptop.run("send", "Amina", "From the laptop", "--wait");
  amina.run("send", laptop.address, "An answer", "--wait");
  laptop.run("sync");

  const { page, button, open, write, message, screenshot } = await phone.open(phone.link);
  await button("I use Swarmpost on another device").click();
  const code = await page.locator("#link-code", { hasText: "LINK" }).innerText();
  await screenshot("app-link");
  laptop.run("device", "link", code);
  await open("Amina");
  await message("From the laptop")
    .getByText(/Saved|Delivered/)
    .waitFor();
  await message("An answer").waitFor();
  // It is read only once it has stayed on screen for a moment. Its mark is then ahead of the next text among the copies.
  const unread = async () => (await askCore(page, "GetOverview", {})).conversations[0].unread;
  for (const until = Date.now() + 30_000; (await unread()) > 0; await setTimeout(50)) {
    assert.ok(Date.now() < until, "the phone has not marked it as read");
  }
  await write("From the phone");
  await message("From the phone").getByText("Saved").waitFor();
  assert.equal(await page.locator("#address").textContent(), laptop.address);
  assert.equal(await page.locator("#show-phrase").getAttribute("hidden"), "");

  // Copies go when the app is opened, and else minutes later.
  await page.reload();
  await page.getByText("Connected").waitFor({ state: "attached" });
  const texts = () => laptop.run("history", "Amina").map((line) => line.text);
  for (const until = Date.now() + 60_000; texts().length < 3 && Date.now() < until;) laptop.run("sync");
  assert.deepEqual(texts(), ["From the laptop", "An answer", "From the phone"]);
  assert.equal(laptop.run("history")[0].unread, 0);
  assert.deepEqual(phone.errors, []);
});
