// The web app as a worker's second device.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Phone } from "./phone.js";
import { newWorker, world } from "./setting.js";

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
  await message("From the laptop").getByText("Saved").waitFor();
  await message("An answer").waitFor();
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
