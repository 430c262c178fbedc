// Groups, a second device and commands beside the page.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

import { newWorker, start, world } from "./setting.js";
import { PROGRAM, run } from "./world.js";

for (const [fate, change] of Object.entries({ demoted: ["admin", "remove"], removed: ["remove"] })) {
  test(`a held removal can be given up by an admin who has been ${fate}`, async (context) => {
    const { me, amina, page, answer, button, open, screenshot } = await start(context);
    const jonas = newWorker();
    me.run("group", "create", "Clinic", amina.address, jonas.address, "--wait");
    me.run("group", "admin", "add", "Clinic", amina.address, "--wait");
    amina.run("sync");
    await world.stop(me.home, "SIGINT");
    world.down();
    try {
      me.run("group", "remove", "Clinic", jonas.address, "--timeout", "0");
    } finally {
      world.up();
    }
    amina.run("group", ...change, "Clinic", me.address, "--wait");
    await page.goto(await world.serve(me.home));
    await open("Clinic");
    await page.locator("#held").waitFor({ timeout: 120_000 });
    await screenshot(`held-${fate}`);
    assert.ok(await button("Do it anyway").isHidden());
    await button("Give it up").click();
    await answer("Give up");
    await page.locator("#held").waitFor({ state: "hidden" });
    await page.locator("#show-owed").waitFor({ state: "hidden" });
  });
}

test("an invitation that a full mailbox has refused says so", async (context) => {
  const { me, amina, page, button, screenshot } = await start(context);
  const full = newWorker();
  run("network", "--dir", world.network, "set", "--mailbox-bytes", "20000");
  for (const text of ["x".repeat(4000), "x"]) {
    const args = ["--home", amina.home, "send", full.address, text, "--no-compress", "--wait", "--timeout", "2"];
    for (let sent = 0; spawnSync(PROGRAM, args).status !== 3; sent++) assert.ok(sent < 200, "the mailbox did not fill");
    amina.run("outbox").forEach(({ row }) => amina.run("cancel", String(row)));
  }
  me.run("group", "create", "Depot", full.address, "--timeout", "0");
  await button("Show what waits").click();
  await page.locator("#owed-list li", { hasText: "mailbox is full" }).waitFor();
  assert.doesNotMatch(await page.locator("#outbox").innerText(), /queued/);
  await screenshot("invitation-refused");
});
