// Disappearing messages, and wiping.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { test } from "node:test";

import { start } from "./setting.js";
import { IN_APP } from "./world.js";

test("a timer is set on the page, and a message leaves it once it has been read", async (context) => {
  const { amina, page, button, open, write, message, screenshot } = await start(context);
  await open("Amina");
  await button("Details").click();
  await page.getByLabel("Messages disappear").selectOption("After 1 hour");
  await screenshot("timer");
  await button("Done").click();
  await page.getByText("Your new messages disappear 1 hour after they are read. Theirs keep the earlier").waitFor();
  await write("Route");
  await message("Route").getByText("Saved").waitFor();
  assert.equal(amina.run("fetch")[0].disappears_after, 3600);

  amina.run("timer", "Me", "3s");
  amina.run("send", "Me", "Checkpoint", "--wait");
  await message("Checkpoint").getByText("Disappears after 3 seconds").waitFor();
  await page.getByText("New messages disappear 3 seconds after they are read.", { exact: true }).waitFor();
  await screenshot("disappearing");
  await message("Checkpoint").waitFor({ state: "detached" });
  assert.doesNotMatch(await page.locator("body").innerText(), /Checkpoint/);
  await message("Route").waitFor();
});

test("a wipe leaves no home, and nothing on the page", async (context) => {
  const { me, page, button, answer } = await start(context);
  await button("Me").click();
  await button("Wipe this device").click();
  await answer("Wipe");
  await (IN_APP ? button("Join") : page.getByText("This device is wiped.")).waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /Amina/);
  if (!IN_APP) assert.ok(!existsSync(me.home));
});
