// Linking another device from the page, and backups.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { browser, file, start, world } from "./setting.js";
import { PROGRAM, askCore, hands, run } from "./world.js";

test("the page links a device by its code, and lists it", async (context) => {
  const { page, button, answer, open, write, message, screenshot } = await start(context);
  await open("Amina");
  await write("Before the link");
  await message("Before the link").getByText("Saved").waitFor();
  const home = join(world.folder, "linked");
  const waiting = spawn(PROGRAM, ["--home", home, "device", "join", "--invite", join(world.network, "invite")]);
  context.after(() => void waiting.kill());
  const ended = once(waiting, "exit");
  const [code] = await once(createInterface(waiting.stdout), "line");

  await button("Me").click();
  await button("Devices").click();
  await page.getByText("None is in use.").waitFor();
  for (const typed of [code.slice(0, -6), code]) {
    await page.getByLabel("The new device’s code").fill(typed);
    await button("Link it").click();
    await answer("Link");
    await page.getByText(typed === code ? "Waiting for that device" : "it is mistyped").waitFor();
  }
  await page.locator("#device-list").getByText("Added on").waitFor();
  await screenshot("devices");
  assert.equal((await ended)[0], 0);
  run("--home", home, "sync");
  assert.equal(run("--home", home, "history", "Amina")[0].text, "Before the link");
  await page.getByText("That device is linked.").waitFor();
  await page.locator("#device-list").getByText("in use as of").waitFor();
});

test("a device that has stopped waiting is not called linked, nor signed out while that is queued", async (context) => {
  const { page, button, answer } = await start(context);
  const home = join(world.folder, "gone");
  const waiting = spawn(PROGRAM, ["--home", home, "device", "join", "--invite", join(world.network, "invite")]);
  const [code] = await once(createInterface(waiting.stdout), "line");
  waiting.kill("SIGKILL");
  await button("Me").click();
  await button("Devices").click();
  await page.getByLabel("The new device’s code").fill(code);
  await button("Link it").click();
  await answer("Link");
  await page.locator("#link-state", { hasText: /Waiting for that device|is linked/ }).waitFor();
  assert.match(await page.locator("#link-state").innerText(), /^Waiting/);
  assert.match(await page.locator("#device-list").innerText(), /not heard from yet/);

  world.down();
  context.after(() => world.up());
  await askCore(page, "SignOutOthers", { phrase: null });
  await page.locator("#device-list", { hasText: /still read|None is in use/ }).waitFor();
  assert.match(await page.locator("#device-list").innerText(), /still read your mail[^]*Added on/);
});

test("a backup from the page brings sent mail to a restored device's page", async (context) => {
  const { me, page, button, open, write, message, screenshot } = await start(context);
  await open("Amina");
  await write("Only here");
  await message("Only here").getByText("Saved").waitFor();
  await button("Me").click();
  await button("Backup").click();
  const [download] = await Promise.all([page.waitForEvent("download"), button("Save a backup").click()]);
  await page.getByText("The backup has 1 message").waitFor();
  await screenshot("backup");

  const other = await browser.newPage();
  context.after(() => other.close());
  await other.goto(await world.serve(world.restored(me.home).home));
  const there = hands(other);
  await there.button("Me").click();
  await there.button("Backup").click();
  for (const [path, words] of [
    [file("notes.txt", "hello"), "not a Swarmpost backup"],
    [await download.path(), "has added 1 message"],
  ]) {
    await other.getByLabel("A backup to add").setInputFiles(path);
    await there.button("Add it").click();
    await other.getByText(words).waitFor();
  }
  await there.button("Close").click();
  await there.button("Done").click();
  await there.open("Amina");
  await there.message("Only here").getByText("Saved").waitFor();
});
