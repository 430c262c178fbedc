// An organisation's people on a phone's screen: their names, finding them, and revoking one with no network.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { browser, file, newWorker, start, world } from "./setting.js";
import { hands, measure, run } from "./world.js";

const PHONE = { width: 360, height: 640 };
const HEADINGS = "id,name,office,teams\n";
const SHEET = `${HEADINGS}E1,Zoé,Goma,Water\nE2,أحمد,Goma,Water\nE3,Bosco,Bukavu,Roads\n`;

/**
 * @param {import("node:test").TestContext} context
 * @param {string} home
 */
async function visit(context, home) {
  const tabs = await browser.newContext({ viewport: PHONE, permissions: ["clipboard-read", "clipboard-write"] });
  context.after(() => tabs.close());
  const page = await tabs.newPage();
  await page.goto(await world.serve(home));
  return { page, ...hands(page) };
}

/** Three staff, who have never written to one another. */
function organisation() {
  const registrar = newWorker();
  const invites = `${registrar.home}-invites`;
  registrar.run("staff", "import", file("staff.csv", SHEET), "--invites", invites);
  const homes = ["E1", "E2", "E3"].map((id) => {
    run("--home", `${registrar.home}-${id}`, "init", "--invite", join(invites, id));
    run("--home", `${registrar.home}-${id}`, "sync");
    return `${registrar.home}-${id}`;
  });
  registrar.run("sync");
  homes.forEach((home) => run("--home", home, "sync"));
  return { registrar, homes };
}

test("colleagues have their names in a group, even once revoked, and can be found and added", async (context) => {
  const { registrar, homes } = organisation();
  run("--home", homes[0], "group", "create", "Lunch", "أحمد", "--wait");
  const { page, button, open, screenshot } = await visit(context, homes[0]);
  await open("Lunch");
  await button("Details").click();
  await page.locator("#details-body li", { hasText: "أحمد" }).getByRole("button", { name: "Remove" }).click();
  assert.match(await page.locator("#question-text").innerText(), /أحمد/);
  await page.keyboard.press("Escape");
  await page.locator("#member").fill("bos");
  await page.locator('#contacts option[value="Bosco"]').waitFor({ state: "attached" });
  await screenshot("members");
  await page.keyboard.press("Escape");
  await page.locator("#back").click();

  await button("Staff").click();
  // A list of fifty is many screens long.
  const [done, list] = [await button("Done").boundingBox(), await page.locator("#staff-list").boundingBox()];
  assert.ok(done && list && done.y < list.y);
  await page.locator("#staff-search").fill("احمد");
  await page.locator("#staff-list li", { hasText: "Bosco" }).waitFor({ state: "hidden" });
  await button("Write: أحمد").waitFor();
  await button("Write to your coordinator").click();
  await page.getByRole("heading", { name: "registrar" }).waitFor();
  await page.locator("#back").click();

  registrar.run("staff", "revoke", "E2", "--wait");
  await open("Water");
  await page.locator(".event", { hasText: "removed أحمد (revoked)" }).waitFor();
});

test("a revoked colleague's long name stays on the screen", async (context) => {
  const [registrar, name] = [newWorker(), "Jean-Baptiste Nsengiyumva wa Kalonji Mukendi Tshibangu"];
  const invites = `${registrar.home}-invites`;
  registrar.run(
    "staff",
    "import",
    file("long.csv", `${HEADINGS}E1,Zoé,Goma,\nE2,${name},Goma,\n`),
    "--invites",
    invites,
  );
  const [mine, theirs] = ["E1", "E2"].map((id) => {
    const home = `${registrar.home}-${id}`;
    run("--home", home, "init", "--invite", join(invites, id));
    run("--home", home, "sync");
    return home;
  });
  [registrar.home, mine, theirs].forEach((home) => run("--home", home, "sync"));
  run("--home", theirs, "send", "Zoé", "Hello", "--wait");
  registrar.run("staff", "revoke", "E2", "--wait");
  run("--home", mine, "sync");
  const { page } = await visit(context, mine);
  const tag = page.locator("#conversations .tag", { hasText: name });
  assert.ok((await measure(tag, (one) => one.getBoundingClientRect().right)) < PHONE.width);
});

test("a registrar with no network is told what waits, and a revocation is not shown as done", async (context) => {
  const { registrar, homes } = organisation();
  const { page, answer, button, screenshot } = await visit(context, registrar.home);
  await button("Staff").click();
  await page.locator("#staff-search").fill("zoe water");
  await page.locator("#staff-list li", { hasText: "Bosco" }).waitFor({ state: "hidden" });
  await page.locator("#staff-sheet").setInputFiles(file("staff.xlsx", Buffer.from("PK\x03\x04\0\0")));
  await page.getByRole("alert").getByText("That is a workbook").waitFor();
  const others = Array.from({ length: 40 }, (_, number) => `N${number},Person ${number},Goma,\n`);
  await page.locator("#staff-sheet").setInputFiles(file("other.csv", HEADINGS + others.join("")));
  await button("Import, and revoke 3").waitFor();
  assert.equal(await page.$eval("#import", ({ scrollTop }) => scrollTop), 0);
  await page.keyboard.press("Escape");

  const row = page.locator("#staff-list li", { hasText: "Zoé" });
  world.down();
  try {
    await button("Revoke: Zoé").click();
    await answer("Revoke");
    await row.getByText("revocation not yet in force").waitFor();
    await page.locator("#staff-search").fill("");
    await page.locator("#staff-sheet").setInputFiles(file("staff.csv", SHEET));
    await page.locator("#staff").getByText("Waiting for the network").waitFor();
    await screenshot("staff-offline");
  } finally {
    world.up();
  }
  await row.getByText("revoked", { exact: true }).waitFor({ timeout: 120_000 });
  assert.throws(() => run("--home", homes[0], "sync"), /revoked/);
});

test("two roll calls leave the conversations in reach, and a long Arabic note fits", async (context) => {
  const { amina, page, button, screenshot } = await start(context);
  await page.setViewportSize(PHONE);
  for (const group of ["Clinic", "Depot"]) {
    amina.run("group", "create", group, "Me", "--wait");
    amina.run("roll-call", "start", group, "Leave Goma by the north road before two. The bridge is closed.", "--wait");
  }
  await page.locator("#roll-calls section").nth(1).waitFor();
  await screenshot("two-calls");
  const shown = await page.$$eval(
    "#conversations li",
    (rows) =>
      rows.filter((row) => {
        const { left, bottom } = row.getBoundingClientRect();
        return row.contains(document.elementFromPoint(left + 20, bottom - 5));
      }).length,
  );
  assert.ok(shown >= 3, `${shown}`);

  // A call for help goes to both roll calls in turn, and the board below is that of the later one.
  const depot = page.locator("#roll-calls section", { hasText: "Depot" });
  await depot.getByRole("button", { name: "More…" }).click();
  await page.locator("#answer-help").check();
  await page.locator("#answer-note").fill("جريحان ".repeat(70));
  await page.locator("#answer-position").fill("-١٫٦٨، ٢٩٫٢٣");
  await button("Answer").press("Enter");
  await depot.getByText("You need help. That is saved").waitFor();
  assert.notEqual(await page.evaluate(() => document.activeElement?.tagName), "BODY");
  amina.run("sync");
  const { note, position } = amina.run("roll-call", "board", "--find", "جريحان")[1];
  assert.deepEqual([note.length > 250, position], [true, { latitude: -1.68, longitude: 29.23 }]);
});

test("a link opens only once its site has been named, and a copy says that it was made", async (context) => {
  const [me, amina] = [newWorker(), newWorker()];
  me.run("contact", "add", "Amina", amina.address);
  const text = "See (https://example.org@\u0430pple.invalid/a_(b)?c=1), or javascript:alert(1).";
  amina.run("send", me.address, text, "--wait");
  const { page, answer, button, open } = await visit(context, me.home);
  // Nothing leaves the browser.
  await page.evaluate(() =>
    Object.assign(window, { opened: [], open: (/** @type {string} */ url) => Object(window).opened.push(url) }),
  );
  await open("Amina");
  const link = page.locator(".text").getByRole("link");
  assert.equal(await link.innerText(), "https://example.org@\u0430pple.invalid/a_(b)?c=1");
  assert.equal(await page.locator(".text").innerText(), text);
  for (const reply of ["Cancel", "Open"]) {
    await link.click();
    await page.getByText("Open xn--pple-43d.invalid?").waitFor();
    await answer(reply);
    await page.locator("#question").waitFor({ state: "hidden" });
  }
  await page.waitForFunction(() => Object(window).opened.length > 0);
  assert.deepEqual(await page.evaluate(() => Object(window).opened), [
    "https://example.org@xn--pple-43d.invalid/a_(b)?c=1",
  ]);

  await page.locator("#back").click();
  await button("Me").click();
  // The words stand for only a moment, which a busy machine's next look can miss, so the page itself notes them.
  await button("Copy address").evaluate((copier) => {
    const note = () => (Object(window).saidOnCopy ??= copier.textContent);
    new MutationObserver(note).observe(copier, { childList: true });
  });
  await button("Copy address").click();
  const said = await page.waitForFunction(() => Object(window).saidOnCopy);
  assert.equal(await said.jsonValue(), "✓ Copied");
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), me.address);
});
