// Getting into the web app: in another language, as a member of staff, and without the passphrase.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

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
