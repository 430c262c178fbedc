// Closing the web app's tab, which ends its core, while an answer to a roll call waits for its random time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Phone } from "./phone.js";
import { newWorker, world } from "./setting.js";

test("a “safe” that waits is sent while the browser asks whether to close the tab", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { page, address, addContact, button } = await phone.join();
  await addContact("Amina", amina.address);
  amina.run("group", "create", "Clinic", address, "--wait");
  amina.run("roll-call", "start", "Clinic", "Report in", "--wait");
  await button("I am safe").click();
  await button("I am safe").waitFor({ state: "hidden" });

  // The question stays unanswered. None comes if the random wait happens to be over.
  page.on("dialog", () => {});
  await page.close({ runBeforeUnload: true });
  for (let tries = 0; amina.run("sync"), amina.run("roll-call", "board")[1].state !== "safe"; tries++) {
    assert.ok(tries < 60, "the answer has not come");
    await setTimeout(500);
  }
});
