// Times each local command, and the page, on a small store and on one of 100,000 messages. See docs/reference/commands.md.

import { execFileSync } from "node:child_process";
import { dirname, join } from "node:path";

import { PROGRAM, World, launchBrowser } from "./world.js";

const RUNS = 11;

const world = new World();
const browser = await launchBrowser();
/** @type {Record<string, Record<string, number>>} */
const table = {};

/**
 * Records the median, in milliseconds.
 * @param {string} what
 * @param {string} store
 * @param {(run: number) => unknown} work
 * @param {number} runs
 */
async function time(what, store, work, runs = RUNS) {
  const times = [];
  for (let run = 0; run < runs; run++) {
    const started = performance.now();
    await work(run);
    times.push(performance.now() - started);
  }
  (table[what] ??= {})[store] = Math.round(times.sort((a, b) => a - b)[runs >> 1]);
}

try {
  world.up();
  const [small, large, other] = ["small", "large", "other"].map((name) => world.worker(name));
  small.run("contact", "add", "Worker 7", other.address);
  small.run("group", "create", "Team 7", "Worker 7");
  small.run("send", "Team 7", "hello", "--wait");
  execFileSync(join(dirname(PROGRAM), "examples/large_store"), [large.home], { stdio: "inherit" });

  for (const [store, { home }] of Object.entries({ small, large })) {
    /** @param {string[]} args */
    const command = (...args) => execFileSync(PROGRAM, ["--home", home, ...args], { stdio: "ignore" });
    await time("status, with nothing printed yet", store, () => command("status"));
    await time("fetch, printing everything", store, () => command("fetch"), 1);
    for (const args of [
      ["address"],
      ["status"],
      ["outbox"],
      ["contact", "list"],
      ["contact", "add", "Other", other.address],
      ["group", "list"],
      ["group", "members", "Team 7"],
      ["history"],
      ["history", "Team 7"],
      ["low-data", "off"],
      ["send", "Other", "hello", "--timeout", "0"],
      ["send", "Other", "hello", "--wait"],
      ["group", "add", "Team 7", "Other"],
      ["fetch"],
      ["sync"],
      ["doctor"],
    ]) {
      await time(args.join(" ").replace(other.address, "ADDRESS"), store, () => command(...args));
    }
    await time("ui, until it prints its link", store, () => world.serve(home), 1);
    const [url, page] = [await world.serve(home), await browser.newPage()];
    await time("page: open", store, () =>
      page.goto(url).then(() => page.locator("#conversations a").first().waitFor()),
    );
    const link = await page.locator("#conversations a", { hasText: "Team 7" }).getAttribute("href");
    await time("page: open at a group", store, async () => {
      await page.goto("about:blank");
      await page.goto(url + link);
      await page.locator(".message").first().waitFor();
    });
    await time("page: write, until it is shown", store, async (run) => {
      await page.keyboard.insertText(`Note ${run}.`);
      await page.keyboard.press("Enter");
      await page.locator(".message", { hasText: `Note ${run}.` }).waitFor();
    });
    await page.close();
  }
  console.table(table);
} finally {
  await browser.close();
  world.end();
}
