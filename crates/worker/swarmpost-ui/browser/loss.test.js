// After a loss, a group's admin is asked for their word, and a member need not wait for it.

import assert from "node:assert/strict";
import { test } from "node:test";

import { start, world } from "./setting.js";
import { run } from "./world.js";

test("an admin vouches on the page, and a member goes on without waiting", async (context) => {
  const { me, amina, page, button, answer, message, open, write } = await start(context);
  me.run("group", "create", "Mine", "Amina", "--wait");
  amina.run("group", "create", "Hers", "Me", "--wait");
  await open("Hers");
  await page.locator("#subtitle", { hasText: "2 members" }).waitFor();
  assert.ok(await page.locator("#after-loss").isHidden());
  run("network", "new-history", "--yes", "--dir", world.network, "--timeout", "60s");

  await page.locator("#conversations a", { hasText: "Mine" }).getByText("waits for you").waitFor();
  await write("Cannot wait");
  await page.getByText("may still have the key, so your posts here wait.").waitFor();
  assert.ok(await button("Vouch for it").isHidden());
  await button("Send without waiting").click();
  await answer("Send anyway");
  await message("Cannot wait").getByText("Saved").waitFor();

  await open("Mine");
  await write("All is well");
  await button("Vouch for it").click();
  await answer("Vouch");
  await message("All is well").getByText("Saved").waitFor();
  await page.locator("#after-loss").waitFor({ state: "hidden" });
});
