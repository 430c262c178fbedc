// Getting into the web app: in another language, as a member of staff, and without the passphrase.

import assert from "node:assert/strict";
import { statSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { SITE } from "./host.js";
import { Phone } from "./phone.js";
import { file, newWorker, world } from "./setting.js";
import { run } from "./world.js";

test("only the chosen language is downloaded, and it is there with no host", async (context) => {
  const phone = await Phone.of(context, world);
  const fetched = () => [...new Set(phone.host.requests.flatMap((line) => line.match(/^\/languages\/\w+/) ?? []))];
  const first = await phone.open(phone.link);
  await first.button("Join").waitFor();
  assert.deepEqual(fetched(), []);
  // The invite has left the address bar, and must outlast the change.
  await first.page.locator("#entrance").getByLabel("Language").selectOption("fr");
  await first.screenshot("fr-entrance");
  await first.button("Rejoindre").click();
  await first.button("Plus tard").click();
  await first.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await phone.close();
  assert.deepEqual(fetched(), ["/languages/fr"]);

  phone.host.stop();
  const { page, button } = await phone.open();
  await button("Plus tard").click();
  await button("Moi").click();
  await page.locator("#me").getByLabel("Langue").selectOption("sw");
  await page.getByRole("alert").getByText("pas encore téléchargée").waitFor();
  await page.reload();
  await button("Plus tard").waitFor();
  assert.deepEqual(phone.errors, []);
});

test("a first visit in the largest language stays within its bytes, up to a saved text", async (context) => {
  const FIRST_LOAD_BYTES_MAX = 1_550_000;
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { addContact, message, write } = await phone.join();
  await addContact("Amina", amina.address);
  await write("Here");
  await message("Here").getByText("Saved").waitFor();
  // A quiet link brings the codecs later, and nothing waits for them.
  const asked = phone.host.requests.map((line) => line.match(/^\/([^ ?]*)/)?.[1] || "index.html");
  const paths = new Set([...asked.filter((path) => !/codecs_bg|favicon/.test(path)), "languages/uk.json"]);
  assert.ok(paths.has("app/wasm/core_bg.wasm"));
  const bytes = [...paths].reduce((sum, path) => sum + statSync(join(SITE, `${path}.br`)).size, 0);
  assert.ok(bytes <= FIRST_LOAD_BYTES_MAX, `it has ${bytes} bytes`);
});

test("a member of staff writes without first facing the 24 words", async (context) => {
  const [phone, registrar] = [await Phone.of(context, world), newWorker()];
  const [sheet, invites] = [
    file("staff.csv", "id,name,office,teams\nE1,Amina,Goma,Water\n"),
    join(world.folder, "invites"),
  ];
  registrar.run("staff", "import", sheet, "--invites", invites);
  const invite = join(invites, "E1");
  const { page, button, open, write, message } = await phone.open(
    run("web", "--link", phone.host.url, "--invite", invite)[0].link,
  );
  await button("Join").click();
  await page.locator("#nobody", { hasText: "Waiting for your coordinator" }).waitFor();
  await page.locator("#link", { hasText: "Connected" }).waitFor();
  while (!(await page.locator("#conversations", { hasText: "Water" }).count())) registrar.run("sync");
  await open("Water");
  await write("Here");
  await message("Here").getByText("Saved").waitFor();
  await page.locator("#back").click();
  await button("Show it").click();
  await page.locator("#words li").last().waitFor();
});

test("the phrase alone replaces a forgotten passphrase", async (context) => {
  const { page, button, phrase, address } = await (await Phone.of(context, world)).join();
  await button("Me").click();
  await button("Set a passphrase").click();
  for (const id of ["#new-passphrase", "#new-passphrase-again"]) await page.locator(id).fill("open sesame");
  await button("Set it").click();
  await button("Lock now").click();
  await button("I have forgotten it").click();
  await page.locator("#restore-phrase").fill(newWorker().run("phrase")[0].phrase);
  await button("Restore").click();
  await page.getByRole("alert").getByText("not the recovery phrase of this address").waitFor();
  await page.locator("#restore-phrase").fill(phrase);
  await button("Restore").click();
  await page.locator("#address", { hasText: address }).waitFor({ state: "attached" });
});

test("the last guard is dialled before the core has loaded, and is not kept behind a passphrase", async (context) => {
  const phone = await Phone.of(context, world);
  const counting = `globalThis.dials = 0;
    globalThis.WebTransport = class extends WebTransport {
      constructor(...args) { super(...args); dials++; }
    };`;
  phone.host.publish("app/worker.js", (text) =>
    text
      .replace("async function findFiles() {", `$& ${counting}`)
      .replace("open(ticket, rtcPort) {", "earlyDials: () => early, open(ticket, rtcPort) { early = dials;")
      .replace("let revision", "let early; let revision"),
  );
  const { page, button } = await phone.join();
  const connected = () => page.getByText("Connected").waitFor({ state: "attached" });
  const earlyDials = () =>
    page.evaluate(async () => (await import(`${location.origin}/app/owner.js`)).call("earlyDials"));
  const isKept = () =>
    page.evaluate(async () => {
      const home = await (await navigator.storage.getDirectory()).getDirectoryHandle("home");
      return home.getFileHandle("last-guard").then(
        async (file) => (await file.getFile()).size > 0,
        () => false,
      );
    });
  while (!(await isKept())) await page.waitForTimeout(100);
  await page.reload().then(connected);
  assert.equal(await earlyDials(), 1);

  await button("Me").click();
  await button("Set a passphrase").click();
  for (const id of ["#new-passphrase", "#new-passphrase-again"]) await page.locator(id).fill("open sesame");
  await button("Set it").click();
  await button("Lock now").click();
  await page.locator("#passphrase").fill("open sesame");
  await page.locator("#passphrase").press("Enter").then(connected);
  assert.deepEqual([await earlyDials(), await isKept()], [0, false]);
});
