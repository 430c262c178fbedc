// A real network, workers who run the real binary, and a browser.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

export const PROGRAM = resolve(
  process.env.SWARMPOST ?? join(import.meta.dirname, "../../../../target/debug/swarmpost"),
);

export class World {
  folder = mkdtempSync(join(tmpdir(), "swarmpost-page-"));
  network = join(this.folder, "network");
  /** @type {import("node:child_process").ChildProcess[]} */
  #servers = [];

  up() {
    run("local", "up", "--dir", this.network, "--nodes", "9");
  }

  down() {
    run("local", "down", "--dir", this.network);
  }

  /** @param {string} name */
  worker(name) {
    const home = join(this.folder, name);
    /** @param {string[]} args */
    const command = (...args) => run("--home", home, ...args);
    /** @type {string} */
    const address = command("init", "--invite", join(this.network, "invite"))[0].address;
    return { home, address, run: command };
  }

  /**
   * A second device of the worker at `original`.
   * @param {string} original
   */
  restored(original) {
    const [home, input] = [
      `${original}-restored`,
      execFileSync(PROGRAM, ["--home", original, "phrase"], { stdio: "pipe" }),
    ];
    execFileSync(PROGRAM, ["--home", home, "restore", "--invite", join(this.network, "invite")], {
      input,
      stdio: "pipe",
    });
    /** @param {string[]} args */
    const command = (...args) => run("--home", home, ...args);
    return { home, run: command };
  }

  /**
   * Starts `swarmpost ui`, and returns its link.
   * @param {string} home
   * @param {string[]} [under] A command that runs it.
   * @returns {Promise<string>}
   */
  async serve(home, under = []) {
    const [program, ...args] = [...under, PROGRAM, "--json", "--home", home, "ui"];
    const server = spawn(program, args, { stdio: ["pipe", "pipe", "ignore"] });
    this.#servers.push(server);
    const [line] = await once(createInterface(server.stdout), "line");
    return JSON.parse(line).url;
  }

  /**
   * Changes the link of a home's `swarmpost ui` that runs under `wire.py`.
   * @param {string} home
   * @param {Record<string, unknown>} settings
   */
  tune(home, settings) {
    this.#servers.findLast(({ spawnargs }) => spawnargs.includes(home))?.stdin?.write(`${JSON.stringify(settings)}\n`);
  }

  /**
   * Freezes a home's `swarmpost ui` with the owner that it has started, and returns what thaws them.
   * @param {string} home
   */
  pause(home) {
    const server = this.#servers.find(({ spawnargs }) => spawnargs.includes(home));
    const threads = `/proc/${server?.pid}/task`;
    const children = readdirSync(threads).map((thread) => readFileSync(`${threads}/${thread}/children`, "utf8"));
    const all = `${server?.pid} ${children.join("")}`.trim().split(" ").map(Number);
    all.forEach((one) => process.kill(one, "SIGSTOP"));
    return () => all.forEach((one) => process.kill(one, "SIGCONT"));
  }

  /**
   * Ends a home's `swarmpost ui`.
   * @param {string} home
   * @param {NodeJS.Signals} signal
   */
  async stop(home, signal) {
    const server = this.#servers.findLast(({ spawnargs }) => spawnargs.includes(home));
    if (server?.kill(signal)) await once(server, "exit");
  }

  end() {
    this.#servers.forEach((server) => server.kill());
    this.down();
    rmSync(this.folder, { recursive: true, maxRetries: 5 });
  }
}

/**
 * Runs a command, and returns its results.
 * @param {string[]} args
 */
export function run(...args) {
  const output = execFileSync(PROGRAM, ["--json", ...args], { encoding: "utf8", stdio: "pipe", maxBuffer: Infinity });
  return output
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
}

/**
 * Where a page that has loaded asks its program.
 * @param {import("playwright-core").Page} page
 */
export function apiOf(page) {
  return page.evaluate(() => {
    const secret = localStorage.getItem(location.pathname);
    return new URL(secret ? `/${secret}/api/` : "api/", location.href).href;
  });
}

/**
 * Makes a request of the core, as the page would.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 * @param {object} fields
 */
export function askCore(page, name, fields) {
  return page.evaluate(
    async ({ name, fields }) => (await import(new URL("api.js", location.href).href)).call(name, fields),
    { name, fields },
  );
}

/** @param {string} key */
export const keyBytes = (key) => [...Buffer.from(key, "hex")];

/**
 * What a worker does with a page. With SCREENSHOTS set to a folder, `screenshot` saves a picture there.
 * @param {import("playwright-core").Page} page
 */
export function hands(page) {
  return {
    /** @param {string} name */
    button: (name) => page.getByRole("button", { name, exact: true }),
    /** @param {string} name */
    answer: (name) => page.getByRole("alertdialog").getByRole("button", { name, exact: true }).click(),
    /** @param {string} text */
    message: (text) => page.locator(".message", { hasText: text }),
    /** @param {string} name */
    open: (name) => page.locator("#conversations .name", { hasText: name }).click(),
    /** @param {string} text */
    async write(text) {
      await page.getByRole("textbox", { name: "Message" }).fill(text);
      await page.keyboard.press("Enter");
    },
    /** @param {string} name */
    async screenshot(name) {
      if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
    },
  };
}

export function launchBrowser() {
  const onPath = process.env.PATH?.split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath?.find((path) => existsSync(path));
  if (!executablePath) throw new Error("install chromium, or set CHROMIUM to a browser's path");
  return chromium.launch({ executablePath, args: ["--disable-quic", "--disable-gpu"] });
}
