// The web app opens what an earlier release kept, and has a way out of damage and of a full disk.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";

import { Phone } from "./phone.js";
import { file, newWorker, world } from "./setting.js";
import { PASSPHRASE, changeFiles, contents } from "./store.js";

const RELEASES = join(import.meta.dirname, "releases");
const HEADER_BYTES = 4096;
const PATIENCE = { timeout: 120_000 };

for (const name of readdirSync(RELEASES)) {
  test(`the store in ${name} opens whole`, async (context) => {
    const { files, phrase, expected } = JSON.parse(String(gunzipSync(readFileSync(join(RELEASES, name)))));
    const phone = await Phone.of(context, world);
    await changeFiles(phone, () => files.map((/** @type {string} */ file) => Buffer.from(file, "base64")));
    const { page, button } = await phone.open();
    // The second time, it has been upgraded.
    for (let time = 0; time < 2; time++) {
      await page.locator("#passphrase").fill(PASSPHRASE);
      await button("Unlock").click();
      await page.locator("nav li").first().waitFor();
      assert.deepEqual(await contents(page), expected);
      const words = await page.evaluate(async () =>
        (await import(new URL("app/owner.js", location.href).href)).callWithKey("phrase"),
      );
      assert.equal(words, phrase);
      await page.reload();
    }
  });
}

/**
 * Zeroes a table's first page, whose number stands just before the table's statement.
 * @param {Buffer} file
 * @param {string} table
 */
function zeroTable(file, table) {
  const page = file[file.toString("latin1").search(RegExp(`CREATE TABLE "?${table}\\b`)) - 1];
  const pageBytes = file.readUInt16BE(HEADER_BYTES + 16);
  file.fill(0, HEADER_BYTES + (page - 1) * pageBytes, HEADER_BYTES + page * pageBytes);
}

test("the phrase replaces a damaged store or key", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  const { address, phrase, addContact } = await phone.join();
  await addContact("Amina", amina.address);
  /** @type {[string, RegExp, (file: Buffer) => unknown][]} */
  const damages = [
    ["the key", /^key\.db\0/, (file) => zeroTable(file, "key")],
    ["its header", /^key\.db\0/, (file) => file.fill(0, 0, HEADER_BYTES)],
    ["the messages", /^mail-\w+\.db\0/, (file) => zeroTable(file, "messages")],
    ["a header of zeros", /^mail-\w+\.db\0/, (file) => file.fill(0, 0, HEADER_BYTES)],
    ["a header of ones", /^mail-\w+\.db\0/, (file) => file.fill(255, 0, HEADER_BYTES)],
  ];
  for (const [what, name, damage] of damages) {
    await phone.close();
    await changeFiles(phone, (files) => {
      files.filter((file) => name.test(file.toString("latin1", 0, 99))).forEach(damage);
      return files;
    });
    amina.run("send", address, `After ${what}`, "--wait");
    const { page } = await phone.open();
    await page.getByRole("button", { name: /^Restore (it|from)/ }).click();
    await page.locator("#restore-phrase").fill(phrase);
    await page.locator("#restore-invite").fill(phone.link);
    await page.getByRole("button", { name: "Restore", exact: true }).click();
    await page
      .getByText(`After ${what}`)
      .first()
      .waitFor({ state: "attached", ...PATIENCE });
  }
});

test("files wait, and texts move, when the disk has less room than the quota", async (context) => {
  const [phone, amina] = [await Phone.of(context, world), newWorker()];
  // A disk of 20 MB. As on a real one, a file's length takes no room until it is written.
  const disk = `const { write, close } = FileSystemSyncAccessHandle.prototype, written = new Set();
    FileSystemSyncAccessHandle.prototype.close = function () {
      written.delete(this);
      close.call(this);
    };
    FileSystemSyncAccessHandle.prototype.write = function (bytes, place) {
      const used = [...written.add(this)].reduce((sum, file) => sum + file.getSize(), 0);
      const growth = place.at + bytes.byteLength - this.getSize();
      if (growth > 0 && used + growth > 20e6) throw new DOMException("no space", "QuotaExceededError");
      return write.call(this, bytes, place);
    };`;
  phone.host.publish("app/room.js", (text) => `{${disk}}${text}`);
  const { address, addContact, message, write } = await phone.join();
  await addContact("Amina", amina.address);
  amina.run("send", address, "The survey", "--file", file("survey.bin", randomBytes(6_000_000)), "--wait");
  await message("The survey").getByRole("button", { name: "Fetch" }).waitFor();
  await write("On my way");
  await message("On my way").getByText("Saved").waitFor();
});

test("a browser that a full disk keeps from its files is not called unfit", async (context) => {
  for (const [name, words] of [
    ["InvalidStateError", "This device may be full"],
    ["SecurityError", "not in a private window"],
  ]) {
    const phone = await Phone.of(context, world);
    const refusal = `navigator.storage.getDirectory = () => Promise.reject(new DOMException("no", "${name}"));`;
    phone.host.publish("app/damage.js", (text) => refusal + text);
    const { page } = await phone.open();
    await page.getByText(words).waitFor();
  }
});

test("going back during a slow restore does not open the store twice", async (context) => {
  const phone = await Phone.of(context, world);
  const slowly = "files.found(founding, passphrase).then((ticket) => pause(2000).then(() => ticket))";
  phone.host.publish("app/worker.js", (text) =>
    text
      .replace("files.found(founding, passphrase)", slowly)
      .replace("open(ticket, rtcPort) {", "opens: () => opens, open(ticket, rtcPort) { opens++;")
      .replace("let revision", "let opens = 0; let revision"),
  );
  const { page } = await phone.open(phone.link);
  await page.locator("#to-restore").click();
  await page.locator("#restore-phrase").fill(`${"abandon ".repeat(23)}art`);
  await page.evaluate(async () => {
    Object(document.getElementById("restoring")).requestSubmit();
    await new Promise((resolve) => setTimeout(resolve, 1000));
    document.getElementById("from-restore")?.click();
  });
  await page.locator("#entrance[hidden] #restoring:not([aria-busy])").waitFor({ state: "attached" });
  const opens = page.evaluate(async () => (await import(new URL("app/owner.js", location.href).href)).call("opens"));
  assert.equal(await opens, 1);
});
