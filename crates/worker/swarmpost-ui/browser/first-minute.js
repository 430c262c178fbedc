// Times a returning worker's catch-up through the page and through `sync`, with the mailboxes of `homecoming-real`.
// Give it a corpus and a number of rounds, in a network namespace of its own: see docs/performance.md.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, readdirSync, statSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { PROGRAM, World, askCore, behind, keyBytes, launchBrowser, sendAll } from "./world.js";

/** @typedef {{has: Record<string, () => Promise<boolean>>, end: () => Promise<unknown>}} Watched */
/** @typedef {(home: string, link: Record<string, unknown>) => Promise<Watched>} Way */

const CLASSES = {
  geo: { count: 2500, link: { round_trip: 0.65, rates: [32_000, 64_000], loss: 0.01, queue: 1 } },
  edge: { count: 400, link: { round_trip: 0.5, rates: [7500, 15_000], loss: 0.03, queue: 1 } },
};
const [corpus, rounds = "1"] = process.argv.slice(2);

/** @type {(folder: string, least: number, most: number) => string[]} */
const filesOf = (folder, least, most) =>
  readdirSync(join(corpus, folder))
    .map((name) => join(corpus, folder, name))
    .filter((path) => statSync(path).size >= least && statSync(path).size <= most);
const texts = filesOf("texts", 0, Infinity).map((path) => readFileSync(path));
const [reports, longReports] = [filesOf("reports", 1000, 6000), filesOf("reports", 15_000, 60_000)];
const photos = filesOf("photos", 100_000, 300_000);

/**
 * Of 200 messages, 9 are photos, 8 long reports and 22 short ones.
 * @param {string} to
 * @param {number} count
 */
function write(to, count) {
  /** @type {Parameters<typeof sendAll>[1]} */
  let batch = [];
  for (let place = 1; place <= count; place++) {
    /** @type {<One>(all: One[]) => One} */
    const pick = (all) => all[place % all.length];
    const [kind, from] = [(place * 67) % 200, (place * 7919) % (pick(texts).length - 400)];
    const text = pick(texts).toString("utf8", from, from + 40 + ((place * 31) % 361));
    if (kind < 161) batch.push({ to, text });
    else if (kind < 191) batch.push({ to, text: "", file: pick(kind < 183 ? reports : longReports) });
    else {
      sendAll(amina.home, batch);
      batch = [];
      amina.run("send", to, "--photo", pick(photos), "--wait");
    }
  }
  sendAll(amina.home, batch);
}

/** @type {Way} */
async function page(home, link) {
  const url = await world.ui(home, behind(link));
  const tab = tabs[Number(link.number)];
  await tab.goto(url);
  await tab.locator("#conversations .name", { hasText: "Amina" }).click();
  const progress = async () => (await askCore(tab, "GetOverview", {})).progress;
  const conversation = keyBytes((await askCore(tab, "GetOverview", {})).conversations[0].key);
  /** @type {number | null} */
  let at = null;
  const legible = async () => {
    for (;;) {
      /** @type {import("../page/api.js").Entry[]} */
      const entries = await askCore(tab, "Thread", { conversation, at, before: 100, from: 0, text_bytes: 0 });
      if (entries.some(({ file, legible }) => file?.preview && file.state !== "here" && !legible)) return false;
      if (!entries.length) return true;
      at = entries[0].row;
    }
  };
  const has = {
    "the newest 50": async () => (await tab.locator(".message").count()) >= 50,
    overview: async () => (await progress()).messages_left === 0,
    legible,
    everything: async () => (await progress()).file_bytes_left === 0,
  };
  return { has, end: () => world.stop(home, "SIGTERM") };
}

/** @type {Way} */
async function sync(home, link) {
  const [program, ...args] = [...behind(link), "sh", "-c", '"$0" --home "$1" sync >&2; echo $?', PROGRAM, home];
  const wire = spawn(program, args, { stdio: ["pipe", "pipe", "ignore"] });
  let code = "";
  wire.stdout.on("data", (data) => (code = String(data).trim()));
  // An earlier command would own the home, and so go round the link.
  while (!existsSync(join(home, "owner.socket"))) await setTimeout(20);
  /** @type {(...args: string[]) => Promise<string>} */
  const ask = async (...args) => (await promisify(execFile)(PROGRAM, ["--json", "--home", home, ...args])).stdout;
  const has = {
    "the newest 50": async () => (await ask("history", "Amina")).split("\n").length > 50,
    overview: async () => JSON.parse(await ask("status")).messages_left === 0,
    async everything() {
      if (Number(code)) throw new Error(`sync exited ${code}`);
      return code === "0";
    },
  };
  return { has, end: async () => wire.kill() && once(wire, "exit") };
}

const [world, browser] = [new World(), await launchBrowser()];
/** @type {import("playwright-core").Page[]} */
const tabs = [];
world.up();
const amina = world.worker("amina");
try {
  for (let round = 0, number = 0; round < Number(rounds); round++) {
    const workers = [];
    for (const [name, { count, link }] of Object.entries(CLASSES)) {
      for (const way of [page, sync]) {
        const { home, address, run } = world.worker(`worker${++number}`);
        run("contact", "add", "Amina", amina.address);
        run("sync");
        write(address, count);
        if (way === page) tabs[number] = await browser.newPage();
        workers.push({ name: `${name}, ${way.name}`, way, home, link: { ...link, number } });
      }
    }
    const timings = workers.map(async ({ name, way, home, link }, place) => {
      // One after another, so that no start waits for another's, and no mail is young enough to pass for live.
      await setTimeout((place + 1) * 12_000);
      const began = Date.now();
      const [{ has, end }, marks] = [await way(home, link), /** @type {string[]} */ ([])];
      for (const [mark, isReached] of Object.entries(has)) {
        while (!(await isReached())) await setTimeout(marks.length ? 500 : 100);
        marks.push(`${mark} ${((Date.now() - began) / 1000).toFixed(1)} s`);
      }
      console.log(`${name}: ${marks.join(", ")}`);
      await end();
    });
    await Promise.all(timings);
  }
} finally {
  await browser.close();
  world.end();
}
