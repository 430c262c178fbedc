// The browser's storage is cleared while the web app is open.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Phone } from "./phone.js";
import { newWorker, world } from "./setting.js";

test("after a clearing no message is called queued, and what is written still goes from the open tab", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { page, tools, addContact, message, write } = await phone.join();
  await addContact("Amina", amina.address);
  world.down();
  await page.locator("#link", { hasText: "Offline" }).waitFor({ state: "attached", timeout: 120_000 });
  await write("Before");
  await message("Before").getByText("Queued").waitFor();

  await tools.send("Storage.clearDataForOrigin", { origin: new URL(page.url()).origin, storageTypes: "all" });
  await page.locator("#link", { hasText: "data was cleared" }).waitFor();
  await page.locator("#phrase-notice:not([hidden])").waitFor({ state: "attached" });
  await write("After");
  for (const text of ["Before", "After"]) await message(text).getByText("lost if this tab closes").waitFor();
  assert.equal(await page.locator(".message", { hasText: "Queued" }).count(), 0);

  world.up();
  await message("After").getByText("Saved").waitFor({ timeout: 120_000 });
  const fetched = amina.run("fetch").map(({ text }) => text);
  assert.deepEqual(fetched, ["Before", "After"]);
});
