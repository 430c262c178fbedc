// Mail by courier, on a phone's screen. In camp no relay runs, and in town the workers' devices are off.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, readdirSync } from "node:fs";
import { basename, join } from "node:path";
import { test } from "node:test";

import { Phone } from "./phone.js";
import { browser, file, newWorker, world } from "./setting.js";
import { IN_APP, askCore, hands, noteErrors } from "./world.js";

const ORDER = "Leave Goma by the north road before 14:00.";
/** A link's next try may be a minute away, and a trip is 16 MB. */
const PATIENCE = { timeout: 300_000 };

/** @typedef {{page: import("playwright-core").Page} & ReturnType<typeof hands>} Tab */

/**
 * A device that can be switched off and on. A web app's host is gone once it has joined.
 * @param {import("node:test").TestContext} context
 * @returns {Promise<{address: string, on: () => Promise<Tab>, off: () => Promise<unknown>}>}
 */
async function device(context) {
  if (IN_APP) {
    const phone = await Phone.of(context, world);
    context.after(() => assert.deepEqual(phone.errors, []));
    const { address } = await phone.join();
    await phone.close();
    phone.host.stop();
    return { address, on: () => phone.open(), off: () => phone.close() };
  }
  const { address, home } = newWorker();
  const tabs = await browser.newContext({ viewport: { width: 360, height: 700 } });
  /** @type {string[]} */
  const errors = [];
  context.after(() => tabs.close().then(() => assert.deepEqual(errors, [])));
  async function on() {
    const page = await tabs.newPage();
    noteErrors(page, errors);
    await page.goto(await world.ui(home));
    return { page, ...hands(page) };
  }
  return {
    address,
    on,
    off: () =>
      tabs
        .pages()[0]
        .close()
        .then(() => world.stop(home, "SIGTERM")),
  };
}

/** @param {string} name */
function folder(name) {
  mkdirSync(join(world.folder, name));
  return join(world.folder, name);
}

/**
 * Presses a button that saves so many files, and returns their paths in `into`.
 * @param {import("playwright-core").Locator} button
 * @param {string} into
 */
async function saved(button, into, count = 1) {
  /** @type {import("playwright-core").Download[]} */
  const downloads = [];
  const predicate = (/** @type {typeof downloads[0]} */ download) => downloads.push(download) === count;
  await Promise.all([button.page().waitForEvent("download", { predicate }), button.click()]);
  const paths = downloads.map((download) => join(into, download.suggestedFilename()));
  await Promise.all(downloads.map((download, place) => download.saveAs(paths[place])));
  return paths;
}

/**
 * @param {Tab} tab
 * @param {string} button
 * @param {string[]} paths
 */
async function pick(tab, button, ...paths) {
  const [chooser] = await Promise.all([tab.page.waitForEvent("filechooser"), tab.button(button).click()]);
  // For a browser that it has not started, Playwright would upload them, at about a megabyte a second.
  const tools = await tab.page.context().newCDPSession(tab.page);
  const expression = `document.getElementById("${await chooser.element().getAttribute("id")}")`;
  const { objectId } = (await tools.send("Runtime.evaluate", { expression })).result;
  await tools.send("DOM.setFileInputFiles", { objectId, files: paths });
  await tools.detach();
}

/**
 * Once the page has stored so many more bytes, the browser's disk is full, or the trip stands still.
 * @param {Tab} tab
 * @param {number} bytes
 * @param {"full" | "hung"} trouble
 */
function troubleAfter(tab, bytes, trouble) {
  return tab.page.evaluate(
    ({ bytes, trouble }) => {
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (/** @type {any} */ value, /** @type {IDBValidKey} */ key) {
        if (bytes < 0 && value.length && trouble === "full") queueMicrotask(() => this.transaction.abort());
        bytes -= value.length ?? 0;
        if (bytes < 0 && trouble === "hung") {
          this.transaction.addEventListener("complete", (event) => {
            event.stopImmediatePropagation();
            document.body.classList.add("hung");
          });
        }
        return put.call(this, value, key);
      };
    },
    { bytes, trouble },
  );
}

/**
 * @param {Tab} tab
 * @param {string[]} names
 */
async function keptAnswers(tab, names) {
  const read = async (/** @type {string} */ name) => {
    const store = await import(new URL("courier-store.js", location.href).href);
    const reader = new FileReader();
    reader.readAsDataURL(await store.answer(name));
    await new Promise((resolve) => (reader.onload = resolve));
    return String(reader.result).split(",")[1];
  };
  return Promise.all(names.map(async (name) => Buffer.from(await tab.page.evaluate(read, name), "base64")));
}

/** @type {(tab: Tab, hasText: string | RegExp) => Promise<void>} */
const says = (tab, hasText) => tab.page.locator("#courier[open]", { hasText }).waitFor(PATIENCE);
const toCamp = () => world.kill(world.nodes("relay"));
const OPEN = "Open a file that has come back";

test("a roll call crosses a blackout, and wrong or damaged files are turned down", async (context) => {
  const [worker, driver] = await Promise.all([device(context), device(context)]);
  const [amina, bosco] = [newWorker(), newWorker()];
  amina.run("contact", "add", "Me", worker.address);
  amina.run("group", "create", "Clinic", "Me", "--wait");
  amina.run("send", "Me", "Welcome", "--wait");
  bosco.run("sync");
  let mine = await worker.on();
  await mine.open("Clinic");
  await mine.button("Add to contacts").click();
  await mine.page.locator("#contact-name").fill("Amina");
  await mine.button("Add").click();
  await mine.message("Welcome").waitFor();
  await worker.off();
  amina.run("roll-call", "start", "Clinic", ORDER, "--wait");
  amina.run("send", "Me", "Bring the radio", "--urgent", "--wait");
  amina.run("send", bosco.address, "For Bosco", "--wait");

  const [out, back] = [folder("out"), folder("back")];
  await context.test("a worker packs a file with no network at all", async () => {
    toCamp();
    mine = await worker.on();
    await mine.open("Amina");
    await mine.page.getByRole("textbox", { name: "Message" }).fill("The pump is fixed");
    await mine.button("Send").click();
    await mine.message("The pump is fixed").waitFor();
    await mine.screenshot("courier-offered");
    await mine.button("Courier").click();
    await mine.button("Pack a file for the driver").click();
    await says(mine, "The file sends 1 message.");
    await mine.screenshot("courier-packed");
    await saved(mine.button("Save"), out);
    await worker.off();
    bosco.run("courier", "pack", join(out, "2"));
  });

  const names = readdirSync(out).sort();
  const [packedByBosco, packed] = names.map((name) => join(out, name));
  const [forBosco, answer] = names.map((name) => join(back, name));
  await context.test("a driver's trip outlasts a lack of link, a full disk and reloads", async () => {
    const tab = await driver.on();
    await tab.button("Courier").click();
    await tab.page.getByText("I am the driver").click();
    const [cut, photo] = [file("cut", readFileSync(packed).subarray(0, -1)), file("photo.jpg", "\xff\xd8\xff")];
    await pick(tab, "Add files", cut, packed, photo, packedByBosco, file("2", readFileSync(packed)));
    await says(tab, "2: another file here has that name");
    await says(tab, "cut: that file is damaged or cut short");
    await says(tab, "photo.jpg: that is not a courier's file");
    assert.deepEqual(await tab.page.locator("#trip-files bdi").allInnerTexts(), names);
    await tab.screenshot("courier-added");
    await tab.button("Carry them now").click();
    await says(tab, "Waiting for a link");
    await tab.page.reload();
    await says(tab, "Waiting for a link");
    // A core that has started again knows no trip, and is given the files anew.
    await tab.page.evaluate(() => {
      const { get } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.get = function (/** @type {IDBValidKey} */ key) {
        document.body.classList.add("loading");
        return get.call(this, key);
      };
    });
    await askCore(tab.page, "CourierStop", {});
    await tab.page.locator("body.loading").waitFor();
    // Routes would be spent on relays that are still starting.
    await tab.button("Stop").click();
    await tab.button("Carry them now").waitFor();
    world.up();
    await troubleAfter(tab, 2e6, "full");
    await tab.button("Carry them now").click();
    await says(tab, "The browser cannot store these files");
    await tab.page.reload();
    await tab.button("Courier").click();
    await troubleAfter(tab, 2e6, "hung");
    await tab.button("Carry them now").click();
    await tab.page.locator("body.hung").waitFor(PATIENCE);
    await tab.screenshot("courier-carrying");
    const before = await keptAnswers(tab, names);
    await tab.page.reload();
    await says(tab, "All are carried");
    await tab.screenshot("courier-carried");
    assert.deepEqual(await saved(tab.button("Save all answers"), back, 2), [forBosco, answer]);
    // Replies are sealed afresh each time, so these bytes were not asked for again.
    assert.ok(Buffer.concat(before).length >= 4e6);
    before.forEach((start, place) =>
      assert.ok(start.equals(readFileSync([forBosco, answer][place]).subarray(0, start.length))),
    );
    await tab.button("Delete these files").click();
    await tab.answer("Delete");
    await tab.page.locator("#trip-files:empty").waitFor({ state: "attached" });
    assert.deepEqual(await tab.page.evaluate(() => indexedDB.databases()), []);
    await driver.off();
    amina.run("sync");
    assert.equal(amina.run("history", "Me").at(-1).text, "The pump is fixed");
    assert.equal(bosco.run("courier", "open", forBosco).at(-1).received, 1);
  });

  const [outAgain, backAgain] = [folder("out-again"), folder("back-again")];
  await context.test("the worker opens their own among the answers, and finds the order first", async () => {
    toCamp();
    mine = await worker.on();
    await mine.button("Courier").click();
    for (const [path, why] of [
      [packed, "that file has not been carried yet"],
      [forBosco, "that file was packed on another device"],
      [file("stub", readFileSync(answer).subarray(0, 30)), "that file is damaged or cut short; copy it again"],
    ]) {
      await pick(mine, OPEN, path);
      await says(mine, `${basename(path)}: ${why}`);
    }
    await pick(mine, OPEN, forBosco, answer);
    await says(mine, "1 of your messages is now saved");
    await says(mine, "2 messages have come.");
    await says(mine, "Your mail is complete up to");
    await says(mine, new RegExp(`Roll call.*${ORDER}.*1 urgent message.*Bring the radio.*have come`, "s"));
    assert.equal(await mine.page.locator("#courier-opened .warning").count(), 0);
    await mine.screenshot("courier-opened");
    await pick(mine, OPEN, answer);
    await says(mine, "That file had been opened already.");
    await mine.page.locator("#courier-needs button", { hasText: ORDER }).click();
    await mine.button("I am safe").click();
    await mine.page.locator("#roll-calls", { hasText: "You are safe. Not confirmed yet" }).waitFor();
    await mine.screenshot("courier-answered");
    await mine.button("Courier").click();
    await mine.page.locator("#pack-size").selectOption("2");
    await mine.button("Pack a file for the driver").click();
    await says(mine, "The file sends your answer to the roll call.");
    await saved(mine.button("Save"), outAgain);
    await worker.off();
  });

  await context.test("the answer reaches the board, and a whole copy mends a file that was cut", async () => {
    const [name] = readdirSync(outAgain);
    world.up();
    bosco.run("courier", "carry", join(outAgain, name), "--out", backAgain, "--timeout", "5m");
    amina.run("sync");
    assert.equal(amina.run("roll-call", "board")[1].state, "safe");
    toCamp();
    mine = await worker.on();
    await mine.button("Courier").click();
    await pick(mine, OPEN, file("half", readFileSync(join(backAgain, name)).subarray(0, 1 << 20)));
    await says(mine, "All that was intact has been taken.");
    await says(mine, "Your answer to the roll call is now saved");
    await mine.screenshot("courier-damaged");
    await pick(mine, OPEN, join(backAgain, name));
    await mine.page.locator("#courier-opened:not(:has(.warning))", { hasText: "no new message" }).waitFor();
    await worker.off();
  });
});
