// The web app on a phone's screen: joining, the phrase, the lock, and every screen in turn.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { SITE } from "./host.js";
import { Phone } from "./phone.js";
import { file, newWorker, photo as drawPhoto, world } from "./setting.js";
import { PROGRAM, filesWith, run } from "./world.js";

/**
 * Nothing runs off the screen, and a finger can hit every control.
 * @param {import("playwright-core").Page} page
 */
function misfits(page) {
  return page.evaluate(() => {
    const top = [...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body;
    const shown = [...top.querySelectorAll("*")].filter((one) => one.checkVisibility());
    const wide = shown.filter((one) => one.getBoundingClientRect().right > innerWidth + 1);
    const small = shown.filter((one) => one.matches("button, a") && one.getBoundingClientRect().height < 43.5);
    return [...wide, ...small].map((one) => one.id || one.textContent);
  });
}

test("a worker joins by the link, and every screen fits a phone", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { page, button, answer, message, open, write, screenshot, addContact } = await phone.open(phone.link);
  /** @param {string} name */
  async function look(name) {
    for (const width of [320, 412, 360]) {
      await page.setViewportSize({ width, height: 700 });
      assert.deepEqual(await misfits(page), [], `${name} at ${width}`);
    }
    await screenshot(`app-${name}`);
  }
  await button("Join").waitFor();
  assert.equal(page.url(), phone.host.url);
  await look("join");
  await button("I already have a recovery phrase").click();
  await look("restore");
  await button("Back").click();
  await button("Join").click();
  await page.locator("#words li").nth(23).waitFor();
  await look("phrase");
  await button("I have written them").click();
  for (const field of await page.locator("#asked-words input").all()) await field.fill("nonsense");
  await button("Check").click();
  await page.getByRole("alert").getByText("That is not word").waitFor();
  await look("phrase-check");
  await button("Back").click();
  await button("Later").click();
  await page.getByText("Connected").waitFor();
  await look("empty");

  await button("+ Contact").click();
  await look("new-contact");
  await button("Cancel").click();
  await addContact("Amina", amina.address);
  const address = (await page.locator("#address").textContent()) ?? "";
  await write("Back in range.\nDid the parts arrive?");
  await message("Back in range").getByText("Saved").waitFor();
  assert.equal(amina.run("fetch")[0].text, "Back in range.\nDid the parts arrive?");
  amina.run("send", address, "They came on Monday's truck.", "--wait");
  const photo = await drawPhoto();
  amina.run("send", address, "The new pump", "--file", photo, "--wait");
  await message("The new pump").locator(".picture img.photo").waitFor();
  assert.ok(((await page.locator("#text").boundingBox())?.width ?? 0) > 270);
  await look("thread");

  await page.locator("#camera").setInputFiles(file(`صورة-${"المضخة".repeat(12)}.jpg`, readFileSync(photo)));
  await look("attached");
  await write("Mine");
  await message("Mine").getByText("Saved").waitFor();
  assert.equal(amina.run("fetch")[0].text, "Mine");
  await button("Details").click();
  await look("contact");
  await button("Block").click();
  await look("question");
  await answer("Cancel");
  await button("Done").click();

  await page.goBack();
  await button("+ Group").click();
  await page.locator("#group-name").fill(`فريق${"الآبار".repeat(5)}`);
  await look("new-group");
  await button("Create").dblclick();
  await button("Details").click();
  await page.getByLabel("Add a member").fill("Amina");
  await button("Add member").click();
  await page.locator("#details-body li", { hasText: "Amina" }).waitFor();
  assert.ok(await page.locator("#problem").isHidden());
  await look("group");
  await button("Done").click();
  await write("How is the north well?");
  amina.run("send", address, "The bridge is down.", "--urgent", "--wait");
  await page.getByRole("link", { name: /^Urgent in/ }).waitFor();
  await page.emulateMedia({ colorScheme: "dark" });
  await look("urgent-elsewhere");
  await page.getByRole("link", { name: "Back to conversations" }).click();
  await look("list");
  await open("Amina");
  await message("The bridge is down.").waitFor();
  await look("thread-dark");
  await page.emulateMedia({ colorScheme: "light" });
  await page.evaluate(() => (document.documentElement.style.fontSize = "200%"));
  await look("large-text");
  await page.evaluate(() => (document.documentElement.style.fontSize = ""));

  await page.goBack();
  await button("Me").click();
  await page.locator("#address-code[src]").waitFor();
  await look("me");
  await button("Use a new invite").click();
  await look("new-invite");
  await button("Cancel").click();
  await button("Set a passphrase").click();
  for (const label of [/^New passphrase/, "Once more"]) await page.getByLabel(label).fill("open sesame");
  await look("passphrase");
  await button("Set it").click();
  await button("Lock now").click();
  await button("Unlock").waitFor();
  await look("locked");

  const invite = phone.link.split("#")[1].slice(20, 60);
  assert.deepEqual(
    phone.host.requests.filter((request) => request.toUpperCase().includes(invite)),
    [],
  );
  assert.deepEqual(phone.errors, []);
});

test("a locked app shows nothing, and the phrase opens it with its unsent mail, here or elsewhere", async (context) => {
  const [phone, other, amina] = [await Phone.of(context, world), await Phone.of(context, world), newWorker()];
  const { page, button, message, open, write, addContact, address, phrase } = await phone.join();
  await button("Me").click();
  await button("Set a passphrase").click();
  for (const label of [/^New passphrase/, "Once more"]) await page.getByLabel(label).fill("open sesame");
  await button("Set it").click();
  await button("Lock now").waitFor();
  await button("Done").click();
  world.down();
  try {
    await addContact("Amina", amina.address);
    await write("The convoy leaves at six");
    await message("The convoy").getByText("Queued").waitFor();
    const second = await phone.open();
    await second.page.locator("#passphrase").fill("open sesame");
    await second.button("Unlock").click();
    await second.button("Me").click();
    await second.button("Lock now").click();
    await second.button("Unlock").waitFor();
    await second.page.close();
    await button("Unlock").waitFor();
    assert.doesNotMatch((await page.locator("body").textContent()) ?? "", /convoy|Amina/);
    assert.deepEqual(filesWith(phone.profile, "convoy leaves"), []);
  } finally {
    world.up();
  }
  await page.locator("#passphrase").fill("open barley");
  await button("Unlock").click();
  await page.getByRole("alert").getByText("the passphrase is wrong").waitFor();
  await button("I have forgotten it").click();
  await page.locator("#restore-invite").fill(phone.link);
  await page.locator("#restore-phrase").fill(amina.run("phrase")[0].phrase);
  await button("Restore").click();
  await page.getByRole("alert").getByText("another identity").waitFor();
  await page.locator("#restore-phrase").fill(phrase);
  await button("Restore").click();
  await message("The convoy").getByText("Saved").waitFor({ timeout: 120_000 });
  await page.getByRole("link", { name: "Back to conversations" }).click();
  await open("Amina");

  amina.run("send", address, "Understood", "--wait");
  const there = await other.open(other.link);
  await there.button("I already have a recovery phrase").click();
  await there.page.locator("#restore-phrase").fill(phrase.toUpperCase().replaceAll(" ", "\n"));
  await there.button("Restore").click();
  await there.open("Amina");
  await there.message("Understood").waitFor();
});

test("a tab that starts again unasked leaves the mail to the one in use, and says so", async (context) => {
  const phone = await Phone.of(context, world);
  const { page, button } = await phone.open(phone.link);
  await button("Join").waitFor();
  const used = await phone.join();
  await page.getByText("In use in another tab").waitFor();
  await used.page.getByText("Connected").waitFor();
  await page.mouse.click(5, 5);
  await page.getByText("Connected").waitFor();
});

test("the browser offers to install it, and its notification has no name and no text", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { page, tools, addContact, address } = await phone.join();
  assert.deepEqual((await tools.send("Page.getInstallabilityErrors")).installabilityErrors, []);
  await addContact("Amina", amina.address);
  await page.context().grantPermissions(["notifications"]);
  await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
  // Chromium forgets a notification if they are listed while it is being shown, so that is waited for.
  await page.evaluate(() => {
    const show = ServiceWorkerRegistration.prototype.showNotification;
    /** @type {typeof show} */
    ServiceWorkerRegistration.prototype.showNotification = async function (title, options) {
      await show.call(this, title, options);
      Object(window).isShown = true;
    };
  });
  amina.run("send", address, "The bridge is down", "--urgent", "--wait");
  await page.waitForFunction(() => Object(window).isShown);
  const shown = await page.evaluate(async () => {
    const all = await (await navigator.serviceWorker.ready).getNotifications();
    return all.map(({ title, body }) => `${title}: ${body}`);
  });
  assert.deepEqual(shown, ["Swarmpost: An urgent message has come"]);
});

test("`swarmpost web` writes the site, spares another, and keeps the invite out of it", () => {
  const [out, other, invite] = [
    ...["out", "other"].map((name) => join(world.folder, name)),
    join(world.network, "invite"),
  ];
  for (let times = 0; times < 2; times++) run("web", "--out", out, "--built", SITE);
  execFileSync("diff", ["-r", SITE, out]);
  mkdirSync(other);
  writeFileSync(join(other, "index.html"), "Ours");
  assert.throws(() => run("web", "--out", other, "--built", SITE), /holds another site/);
  assert.throws(() => execFileSync(PROGRAM, ["web", "--out", out, "--built", other], { stdio: "pipe" }), /web\/build/);
  const link = ["web", "--link", "https://mail.example.org", "--invite", invite, "--code"];
  assert.throws(() => run(...link, join(out, "join.svg")), /would publish the invite/);
  assert.match(run(...link, join(other, "join.svg"))[0].link, /^https:\/\/mail.example.org\/#SWARMPOST-INVITE-/);
});

test("a revoked invite is replaced by opening a new link, and does not come back by the old one", async (context) => {
  const phone = await Phone.of(context, world);
  await phone.join();
  await phone.kill();
  run("network", "pass", "--dir", world.network, "rotate");
  run("network", "pass", "--dir", world.network, "revoke", "1");
  const { page, answer, screenshot } = await phone.open();
  await page.getByText("Ask your coordinator for a new link").waitFor({ timeout: 90_000 });
  await screenshot("app-revoked");
  await page.goto(`${phone.host.url}#${run("network", "invite", "--dir", world.network)[0].invite}`);
  await answer("Use it");
  await page.getByText("Connected").waitFor({ timeout: 90_000 });
  await page.goto(phone.link);
  await answer("Use it");
  await page.getByText("Your invite stays").waitFor({ timeout: 90_000 });
  await page.reload();
  await page.getByText("Connected").waitFor({ timeout: 90_000 });
});
