// The page on a bad link, and after weeks without one. `check` runs this in a network namespace of its own.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { cpSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { SLOW_LINK, lookAtPhotos, sendPhotos } from "./photos.js";
import { hoardingProxy } from "./proxy.js";
import { browser, file, newWorker, sender, world } from "./setting.js";
import { PROGRAM, behind, hands, run } from "./world.js";

const PATIENCE_MILLISECONDS = 120_000;

/**
 * A worker and their contact Amina. `connect` opens their conversation on a page whose program is behind a link.
 * @param {import("node:test").TestContext} context
 */
async function away(context) {
  const [me, amina, page] = [newWorker(), newWorker(), await browser.newPage()];
  me.run("contact", "add", "Amina", amina.address);
  amina.run("contact", "add", "Me", me.address);
  me.run("sync");
  page.setDefaultTimeout(PATIENCE_MILLISECONDS);
  // Its program dies with it, by SIGKILL.
  const end = () => world.stop(me.home, "SIGTERM");
  context.after(() => page.close().then(end));
  /** @param {Record<string, unknown>} link */
  const connect = async (link) => {
    await page.goto(await world.ui(me.home, behind(link)));
    await hands(page).open("Amina");
  };
  return { me, amina, page, connect, end, ...hands(page) };
}

/** @param {{text: string}[]} lines */
const texts = (lines) => lines.map(({ text }) => text);

/**
 * @param {number} count
 * @param {string} word
 */
const numbered = (count, word) => Array.from({ length: count }, (_, place) => `${word} ${place + 1}.`);

test("a message goes once, though the program is killed offline, in mid-upload and before the swarm's answer", async (context) => {
  const { me, amina, page, connect, end, message, write } = await away(context);
  const survey = file("survey.bin", randomBytes(600_000));
  await connect({ drops: "all" });
  await page.locator("#file").setInputFiles(survey);
  await write("The survey");
  await message("The survey").getByText("Queued").waitFor();
  await end();

  await connect({ rates: [30_000, 1e6] });
  await message("The survey").getByRole("progressbar").waitFor();
  await end();

  await connect({});
  await message("The survey").getByText("Saved").waitFor();
  assert.deepEqual(readFileSync(amina.run("fetch")[0].path), readFileSync(survey));
  world.tune(me.home, { drops: "down" });
  await setTimeout(500);
  await write("Did it come?");
  await message("Did it come?").waitFor();
  await setTimeout(2000);
  assert.doesNotMatch(await message("Did it come?").innerText(), /Saved/);
  await end();

  await connect({});
  await message("Did it come?").getByText("Saved").waitFor();
  amina.run("sync");
  assert.deepEqual(texts(amina.run("history", "Me")), ["The survey", "Did it come?"]);
});

test("eight short outages in a row lose, repeat and reorder nothing, and nothing is called saved in one", async (context) => {
  const { me, amina, page, connect, message, write, screenshot } = await away(context);
  const send = await sender(amina);
  await connect({});
  await page.locator("#link", { hasText: "Connected" }).waitFor();
  for (const text of numbered(8, "Answer")) {
    world.tune(me.home, { drops: "all" });
    await send(1);
    await setTimeout(500);
    await write(text);
    await message(text).waitFor();
    await setTimeout(2000);
    assert.doesNotMatch(await message(text).innerText(), /Saved|Delivered/);
    world.tune(me.home, {});
    await setTimeout(1500);
  }
  // Her readings carry receipts.
  for (const text of numbered(8, "Answer"))
    await message(text)
      .getByText(/Saved|Delivered/)
      .waitFor();
  await message("Reading 8.").waitFor();
  await page.locator("#link", { hasText: "Connected" }).waitFor();
  await screenshot("outages");
  assert.deepEqual(await page.locator(".received .text").allTextContents(), numbered(8, "Reading"));
  assert.deepEqual(texts(amina.run("fetch")), numbered(8, "Answer"));
});

for (const [name, link] of Object.entries({
  "lossy UDP": { drops: "tcp", loss: 0.1, round_trip: 0.3, rates: [100_000, 100_000] },
  "deep buffers": { queue: 30, round_trip: 0.3, rates: [50_000, 50_000] },
})) {
  test(`through ${name} a catch-up is whole, and new mail does not wait for its files`, async (context) => {
    const { me, amina, page, connect, message, screenshot } = await away(context);
    const [send, survey] = [await sender(amina), file("survey.bin", randomBytes(8_000_000))];
    amina.run("send", "Me", "The survey", "--file", survey, "--wait");
    await send(120);
    await connect(link);
    await message("Reading 120.").waitFor();
    await page.getByText(/Catching up: [\d.]+ MB of files to go/).waitFor();
    // Time for the buffers to fill.
    await setTimeout(10_000);
    await send(1);
    const saved = Date.now();
    await message("Reading 121.").waitFor();
    const waited = Date.now() - saved;
    context.diagnostic(`new mail waited ${waited} ms`);
    assert.ok(waited < 15_000 && (await page.locator("#catch-up").isVisible()));
    await screenshot(`catch-up-${name.split(" ")[0]}`);
    world.tune(me.home, { loss: 0, round_trip: 0.01, rates: [1e7, 1e7] });
    await page.locator("#catch-up").waitFor({ state: "hidden" });
    const lines = me.run("fetch");
    assert.deepEqual(
      texts(lines).filter((text) => text !== "The survey"),
      numbered(121, "Reading"),
    );
    assert.deepEqual(readFileSync(lines.find(({ file }) => file).path), readFileSync(survey));
  });
}

test("while a backlog of text comes through deep buffers, its gap is marked and new mail passes it", async (context) => {
  const { amina, page, connect, message, screenshot } = await away(context);
  const send = await sender(amina);
  await send(500, false, 2000);
  await connect({ queue: 30, round_trip: 0.3, rates: [10_000, 10_000] });
  await message("Reading 500.").waitFor();
  await setTimeout(5000);
  await send(1);
  const saved = Date.now();
  await message("Reading 501.").waitFor();
  context.diagnostic(`new mail waited ${Date.now() - saved} ms`);
  await page.getByText("Earlier messages are still arriving").waitFor();
  await screenshot("gap");
});

test("behind a proxy with a deep buffer, new mail does not wait for a file", async (context) => {
  const { me, amina, page, message, open } = await away(context);
  const [send, proxy] = [await sender(amina), await hoardingProxy(context, 50_000)];
  amina.run("send", "Me", "The survey", "--file", file("survey.bin", randomBytes(8_000_000)), "--wait");
  await page.goto(await world.ui(me.home, proxy.under));
  await open("Amina");
  // By then it has asked for all that it will ask for ahead, and most of the file is still to come.
  await setTimeout(10_000);
  for (let look = 0; proxy.heldBytes() < 20_000; look++) {
    assert.ok(look < 600, "the file is not being fetched");
    await setTimeout(100);
  }
  await send(1);
  await setTimeout(5000);
  const shown = await message("Reading 1.").count();
  proxy.bytesPerSecond = 1e8;
  await message("Reading 1.").waitFor();
  assert.equal(shown, 1);
});

test("after three weeks away, what waited goes, mail has its date, and what expired is counted", async (context) => {
  const { me, amina, page, message, open, screenshot } = await away(context);
  /**
   * @param {string} home
   * @param {string[]} args
   */
  const weeksAgo = (home, ...args) =>
    execFileSync(PROGRAM, ["--home", home, ...args], {
      // Not by the program `faketime`, which fails if a killed process with its ID has left a semaphore.
      env: {
        ...process.env,
        LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
        FAKETIME: "-21d",
        DONT_FAKE_MONOTONIC: "1",
      },
      stdio: "pipe",
    });
  amina.run("send", "Me", "Safe trip", "--wait");
  amina.run("send", "Me", "Too long ago", "--wait");
  run("network", "--dir", world.network, "set", "--retention", "2s", "--yes");
  // A fetch before the expiry would take the messages, so each look is through a copy of the home.
  for (let look = 0; ; look++) {
    assert.ok(look < 40, "nothing expired");
    await setTimeout(3000);
    cpSync(me.home, `${me.home}-${look}`, { recursive: true });
    if (run("--home", `${me.home}-${look}`, "fetch").length === 0) break;
  }
  run("network", "--dir", world.network, "set", "--retention", "14d");
  world.down();
  try {
    weeksAgo(me.home, "send", "Amina", "Leaving today", "--timeout", "0");
  } finally {
    world.up();
  }
  amina.run("send", "Me", "Welcome back", "--wait");
  await page.goto(await world.ui(me.home));
  await open("Amina");
  await message("Leaving today")
    .getByText(/Saved|Delivered/)
    .waitFor();
  await message("Leaving today")
    .locator(".meta", { hasText: /\d, \d/ })
    .waitFor();
  await message("Welcome back").waitFor();
  await page.getByText("2 messages expired before you fetched them").waitFor();
  assert.deepEqual(texts(amina.run("fetch")), ["Leaving today"]);
  await screenshot("weeks");
});

test("photos are legible while they come, and the one that is opened comes first", async (context) => {
  const { me, amina, page, connect } = await away(context);
  const path = await sendPhotos(amina, me.address);
  await connect(SLOW_LINK);
  await lookAtPhotos(page, path);
});
