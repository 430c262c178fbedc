// Writes what a release's web app keeps to the file that it is given. $SWARMPOST and $SWARMPOST_SITE name that release's.

import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { gzipSync } from "node:zlib";

import { Phone } from "./phone.js";
import { file, newWorker, photo, world } from "./setting.js";
import { PASSPHRASE, changeFiles, contents } from "./store.js";

test("a used store is written", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { page, address, phrase, addContact, message, write } = await phone.join();
  await addContact("Amina", amina.address);
  amina.run("contact", "add", "Me", address);
  amina.run("group", "create", "Water", "Me", "--wait");
  amina.run("send", "Water", "The pump is fixed", "--wait");
  amina.run("send", "Me", "The survey", "--file", file("survey.bin", randomBytes(40_000)), "--wait");
  await message("The survey").locator(".save").waitFor();
  await page.locator("#file").setInputFiles(await photo(240, 160));
  await write("The north field");
  await message("The north field").getByText("Saved").waitFor();
  await page.getByText("The pump is fixed").waitFor({ state: "attached" });
  world.down();
  await page.locator("#link", { hasText: "Offline" }).waitFor({ state: "attached", timeout: 120_000 });
  await write("Not sent yet");
  await message("Not sent yet").getByText("Queued").waitFor();
  await page.locator("#text").fill("Half written");
  await page.evaluate(async (passphrase) => {
    await (await import(new URL("app/owner.js", location.href).href)).callWithKey("setPassphrase", passphrase);
  }, PASSPHRASE);
  // A draft is stored within a second.
  await setTimeout(3000);
  const expected = await contents(page);
  await phone.close();
  const files = await changeFiles(phone, (files) => files);
  writeFileSync(process.argv[2], gzipSync(JSON.stringify({ files, phrase, expected })));
});
