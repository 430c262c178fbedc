// Times the web app against its targets. Run it in a network namespace of its own: see docs/reference/web-app.md.
//
//   open                       opening offline on 100,000 messages, or a copy of $LARGE_HOME, with the browser running a quarter of the time
//   catch-up MARK [ROUNDS]     three days' mail on two links, beside `swarmpost ui`, as far as `overview` or `everything`

import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { cpSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout } from "node:timers/promises";

import { Host } from "./host.js";
import { Phone } from "./phone.js";
import { browser, file, newWorker, photo, world } from "./setting.js";
import { Shuttle } from "./shuttle.js";
import { PROGRAM, askCore, behind, keyBytes, run, sendAll } from "./world.js";

const LINKS = {
  geo: { round_trip: 0.65, rates: [32_000, 64_000], loss: 0.01, queue: 1 },
  edge: { round_trip: 0.5, rates: [7500, 15_000], loss: 0.03, queue: 1 },
};
const [what, lastMark, rounds = "1"] = process.argv.slice(2);

async function timeOpening() {
  const { home } = newWorker();
  // Filling one takes half an hour.
  if (process.env.LARGE_HOME) cpSync(process.env.LARGE_HOME, home, { recursive: true });
  else execFileSync(join(dirname(PROGRAM), "examples/large_store"), [home], { stdio: "inherit" });
  // That closes its log.
  run("--home", home, "outbox");
  const shuttle = new Shuttle(home);
  shuttle.offer();
  const host = Object.assign(new Host(), { url: await shuttle.url });
  const phone = new Phone(world, host);
  await (await phone.open()).page.locator("nav li").first().waitFor({ timeout: 120_000 });
  await phone.kill();
  await shuttle.end();
  // The app as it ships takes the shuttle's place.
  await host.start();
  const { page } = await phone.open(`${host.url}icon.svg`);
  await page.evaluate(async () => (await navigator.serviceWorker.getRegistration())?.unregister());
  await page.goto(host.url);
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await setTimeout(3000);
  host.stop();
  world.down();
  for (const slowing of [1, 4]) {
    const times = [];
    for (let round = 0; round < 5; round++) {
      await phone.kill();
      const { page } = await phone.open("about:blank");
      await setTimeout(2000);
      let isSlowed = true;
      // The browser's own throttle spares workers.
      const slow = async () => {
        for (; isSlowed && slowing > 1; await setTimeout(10)) {
          process.kill(-phone.group, "SIGSTOP");
          await setTimeout(10 * (slowing - 1));
          process.kill(-phone.group, "SIGCONT");
        }
      };
      await page.addInitScript(() => {
        const look = () => (Object(window).shownAt ??= document.querySelector("nav li") && performance.now());
        new MutationObserver(look).observe(document, { subtree: true, childList: true });
      });
      const slowed = slow();
      await page.goto(host.url);
      await page.locator("nav li").first().waitFor();
      isSlowed = false;
      await slowed;
      times.push(Math.round(await page.evaluate(() => Object(window).shownAt)));
    }
    console.log(`slowed ${slowing} times, the list shows after ${times.sort((a, b) => a - b).join(", ")} ms`);
  }
  await phone.kill();
}

/** 2,500 messages and 29 MB: four in five are short texts, and one in 22 is a photo. */
async function threeDays() {
  const words = readFileSync(new URL("../../../../docs/worker/field-guide.md", import.meta.url), "utf8");
  const picture = await photo(1020, 690);
  return Array.from({ length: 2500 }, (_, place) => {
    const from = (place * 7919) % (words.length - 400);
    const text = `${place}. ${words.slice(from, from + 20 + ((place * 31) % 300))}`;
    if (place % 22 === 7) return { text, file: picture };
    return place % 6 === 1
      ? { text, file: file(`form${place}.bin`, randomBytes(500 + ((place * 977) % 23_000))) }
      : { text };
  });
}

/**
 * Makes a worker who has been away, and returns what brings them back.
 * @param {boolean} isApp
 * @param {Record<string, unknown>} link
 * @returns {Promise<{address: string, come: () => Promise<{page: import("playwright-core").Page, began: number}>, end: () => Promise<void>}>}
 */
async function away(isApp, link) {
  if (!isApp) {
    const me = newWorker();
    me.run("contact", "add", "Amina", amina.address);
    me.run("sync");
    const page = await browser.newPage();
    const come = async () => {
      const url = await world.ui(me.home, behind(link));
      const began = Date.now();
      return page.goto(url).then(() => ({ page, began }));
    };
    return { address: me.address, come, end: () => page.close().then(() => world.stop(me.home, "SIGTERM")) };
  }
  const phone = new Phone(world, await new Host().start());
  const { page, address, addContact } = await phone.join();
  await addContact("Amina", amina.address);
  await page.getByText("Connected").waitFor({ state: "attached" });
  await page.evaluate(() => fetch("app/wasm/codecs_bg.wasm").then(() => {}));
  await setTimeout(2000);
  await phone.kill();
  phone.host.stop();
  phone.wire = link;
  const come = async () => {
    const [{ page }, began] = [await phone.open("about:blank"), Date.now()];
    return page.goto(phone.host.url).then(() => ({ page, began }));
  };
  return { address, come, end: () => phone.kill() };
}

/**
 * @param {string} name
 * @param {Awaited<ReturnType<typeof away>>} worker
 */
async function timeCatchUp(name, { come, end }) {
  const { page, began } = await come();
  await page.locator("nav li").waitFor();
  /** @type {Record<string, number>} */
  const marks = {};
  for (; !marks[lastMark]; await setTimeout(marks.newest ? 1000 : 100)) {
    const { progress, conversations } = await askCore(page, "GetOverview", {});
    const stretch = { conversation: keyBytes(conversations[0].key), at: null, before: 50, from: 0, text_bytes: 9 };
    const newest = marks.newest ? [] : await askCore(page, "Thread", stretch);
    const seconds = Math.round((Date.now() - began) / 100) / 10;
    // They come newest first.
    if (newest.length === 50) marks.newest = seconds;
    if (marks.newest && progress.messages_left === 0 && !marks.overview) {
      marks.overview = seconds;
      console.log(name, JSON.stringify(marks));
    }
    if (marks.overview && progress.new === 2500) {
      Object.assign(marks, { everything: seconds, megabytes: progress.bytes_received / 1e6 });
      console.log(name, JSON.stringify(marks));
    }
  }
  await end();
}

const amina = newWorker();
if (what === "open") await timeOpening();
for (let round = 0, mail; what === "catch-up" && round < Number(rounds); round++) {
  mail ??= await threeDays();
  /** @type {[string, Awaited<ReturnType<typeof away>>][]} */
  const workers = [];
  for (const [linkName, link] of Object.entries(LINKS)) {
    for (const [name, isApp, drops] of /** @type {const} */ ([
      ["QUIC", false, "none"],
      ["WebTransport", true, "none"],
      ["TCP", false, "udp"],
      ["WebRTC", true, "udp"],
    ])) {
      workers.push([`${linkName} by ${name}`, await away(isApp, { ...link, drops, number: workers.length + 1 })]);
    }
  }
  for (const [, { address }] of workers)
    sendAll(
      amina.home,
      mail.map((message) => ({ to: address, ...message })),
    );
  // One after another, so that no start waits for another's.
  await Promise.all(
    workers.map(([name, worker], place) => setTimeout(place * 4000).then(() => timeCatchUp(name, worker))),
  );
}
await browser.close();
