// A registrar's page and a worker's: importing, colleagues, revoking and signing out.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { browser, file, newWorker, world } from "./setting.js";
import { hands, run, UI_ONLY } from "./world.js";

/**
 * @param {import("node:test").TestContext} context
 * @param {string} home
 */
async function open(context, home) {
  const tabs = await browser.newContext({ viewport: { width: 380, height: 760 } });
  context.after(() => tabs.close());
  const page = await tabs.newPage();
  await page.goto(await world.serve(home));
  return { page, ...hands(page) };
}

test("a registrar imports and revokes on the page, and a worker's page follows", async (context) => {
  const registrar = newWorker();
  const office = await open(context, registrar.home);
  await office.button("Me").click();
  await office.button("Organisation").click();
  const sheet = "id;name;office;teams\nE1;<b>Amina</b>;Goma;Water\nE2;Zoé;Goma;Water\n";
  await office.page.locator("#staff-sheet").setInputFiles(file("bad.csv", `${sheet}E1;Twice;;\n`));
  await office.page.getByRole("alert").getByText("line 4").waitFor();
  await office.page.locator("#staff-sheet").setInputFiles(file("staff.csv", Buffer.from(`\ufeff${sheet}`, "utf16le")));
  await office.page.getByText("2 added, 0 changed and 0 revoked.").waitFor();
  await office.button("Import").click();

  const [amina, zoe] = ["amina", "zoe"].map((name) => join(world.folder, name));
  for (const [home, name] of [
    [amina, "<b>Amina</b>"],
    [zoe, "Zoé"],
  ]) {
    await office.button(`Invite: ${name}`).click();
    await office.page.locator("#invite-title", { hasText: name }).waitFor();
    run("--home", home, "init", "--invite", await office.page.locator("#invite-text").innerText());
    await office.page.keyboard.press("Escape");
    await office.button(`Write: ${name}`).waitFor();
  }
  await office.screenshot("registrar");

  const worker = await open(context, zoe);
  await worker.button("Staff").click();
  await worker.button("Write: <b>Amina</b>").click();
  await worker.write("Hello");
  await worker.message("Hello").getByText("Saved").waitFor();
  // The registrar's page may still be sending her invitations.
  registrar.run("sync");
  run("--home", amina, "sync");
  run("--home", amina, "send", "Zoé", "Hello yourself", "--wait");
  await worker.message("Hello yourself").waitFor();

  await office.button("Revoke: <b>Amina</b>").click();
  await office.answer("Revoke");
  await worker.page.locator("#title", { hasNotText: "Amina" }).waitFor();
  // The book may say so before her swarm does, and mail is dated against the swarm's lock.
  registrar.run("sync");
  run("--home", amina, "send", "Zoé", "Still here", "--wait");
  await worker.message("Still here").getByText("revoked").waitFor();
  // All her mail is doubted until that lock has been read. Then only what was saved after it is.
  await worker.message("Hello yourself").filter({ hasNotText: "revoked" }).waitFor();
  assert.match(await worker.message("Still here").innerText(), /revoked\. It was that of .*<b>Amina<\/b>/);
  await worker.screenshot("revoked");
});

test("a deputy is made a poster, and is asked at once about an urgent post that waits", async (context) => {
  const [registrar, invites] = [newWorker(), join(world.folder, "deputies")];
  const sheet = file("deputies.csv", "id,name,office,teams\nD1,Deputy,,\nD2,Driver,,\n");
  registrar.run("staff", "import", sheet, "--invites", invites, "--wait");
  const [deputy, driver] = ["D1", "D2"].map((id) => join(world.folder, id));
  run("--home", deputy, "init", "--invite", join(invites, "D1"));
  run("--home", driver, "init", "--invite", join(invites, "D2"));
  for (const home of [registrar.home, deputy, driver]) run("--home", home, "sync");
  registrar.run("group", "poster", "add", "all-staff", "D1", "--wait");
  // The registrar is away, so the signed-out devices keep the key.
  run("--home", driver, "sign-out");

  const worker = await open(context, deputy);
  await worker.open("all-staff");
  await worker.page.getByLabel("Urgent").check();
  await worker.write("Evacuate");
  await worker.page.getByText("Your urgent post to").waitFor();
  await worker.answer("Send anyway");
  await worker.message("Evacuate").getByText("Saved").waitFor();

  const office = await open(context, registrar.home);
  await office.open("all-staff");
  await office.button("Details").click();
  await office.button("End poster").click();
  assert.ok(await office.button("Make admin").isHidden());
  assert.ok(await office.button("Close group").isHidden());
  await office.answer("End poster");
  await worker.page.getByText("Only admins can post in this group").waitFor();
});

test(
  "people who are listed before the page hears that it is the registrar's can be invited",
  UI_ONLY,
  async (context) => {
    const registrar = newWorker();
    registrar.run(
      "staff",
      "import",
      file("one.csv", "id,name,office,teams\nE1,Amina,Goma,Water\n"),
      "--invites",
      `${registrar.home}-invites`,
    );
    const { page, button } = await open(context, registrar.home);
    let isBehind = true;
    await page.route(/api\/state/, async (route) => {
      // The test ends with a request open.
      const state = await route
        .fetch({ timeout: 0 })
        .then((answer) => answer.json())
        .catch(() => null);
      if (!state) return;
      if (isBehind) state.standing.enrolment = { state: "none" };
      await route.fulfill({ json: state }).catch(() => {});
    });
    await page.reload();
    await button("Me").click();
    await button("Organisation").click();
    await page.locator("#staff-list").getByText("Amina").waitFor();
    isBehind = false;
    registrar.run("contact", "add", "Jonas", newWorker().address);
    await button("Invite: Amina").waitFor();
  },
);

test("the phrase signs out a thief who was first", async (context) => {
  const me = newWorker();
  const [thief, [{ phrase }]] = [`${me.home}-thief`, me.run("phrase")];
  cpSync(me.home, thief, { recursive: true });
  run("--home", thief, "sign-out");
  const { page, button, screenshot } = await open(context, me.home);
  await page.getByText("Another device has signed this one out").waitFor();
  await button("Me").click();
  await button("Sign out other devices").click();
  await page.getByRole("textbox", { name: "Recovery phrase" }).fill(phrase);
  await button("Sign them out").click();
  await page.getByText("Your other devices are signed out.").waitFor();
  await screenshot("signed-out");
  assert.throws(() => run("--home", thief, "fetch"), /signed this one out/);
});

test("the page says unasked that somebody else has used the worker's invite", UI_ONLY, async (context) => {
  const registrar = newWorker();
  const [invites, first, second] = ["invites", "first", "second"].map((name) => `${registrar.home}-${name}`);
  registrar.run("staff", "import", file("taken.csv", "id,name,office,teams\nE1,Zoe,Goma,\n"), "--invites", invites);
  for (const home of [first, second]) {
    run("--home", home, "init", "--invite", join(invites, "E1"));
    run("--home", home, "sync");
    registrar.run("sync");
  }
  const { page } = await open(context, second);
  await page.locator("#shut-out").getByText("another device has used that invite").waitFor();
});
