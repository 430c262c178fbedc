// A real network, workers who run the real binary, and a browser.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

import { Shuttle } from "./shuttle.js";

/** Whether the page's tests run in the web app, and not beside `swarmpost ui`. */
export const IN_APP = !!process.env.IN_APP;
/** The options of a test that is about `swarmpost ui` itself, or its home. */
export const UI_ONLY = { skip: IN_APP };

/**
 * The homes that a web app has been served for.
 * @type {Map<string, Shuttle>}
 */
const shuttles = new Map();

export const PROGRAM = resolve(
  process.env.SWARMPOST ?? join(import.meta.dirname, "../../../../target/debug/swarmpost"),
);

/** Prints which process has locked a file, as a node does its folder's. */
const LOCK_HOLDER = `import fcntl, struct, sys
asked = struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)
print(struct.unpack("hhqqi", fcntl.fcntl(open(sys.argv[1]), fcntl.F_GETLK, asked))[4])`;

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

  /**
   * The folders of its nodes of one role.
   * @param {string} role
   */
  nodes(role) {
    const all = readdirSync(join(this.network, "nodes")).map((name) => join(this.network, "nodes", name));
    return all.filter((node) => readFileSync(join(node, "node.toml"), "utf8").includes(`role = "${role}"`));
  }

  /**
   * Kills some. `up` starts them again.
   * @param {string[]} nodes
   */
  kill(nodes) {
    for (const node of nodes) {
      const holder = execFileSync("python3", ["-c", LOCK_HOLDER, join(node, "node.lock")], { encoding: "utf8" });
      assert.ok(Number(holder) > 0, "the node is not running");
      process.kill(Number(holder), "SIGKILL");
    }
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
   * Serves a home's page in the shell that is being tested, and returns its link.
   * @param {string} home
   */
  serve(home) {
    if (!IN_APP) return this.ui(home);
    const shuttle = shuttles.get(home) ?? new Shuttle(home);
    shuttles.set(home, shuttle);
    shuttle.offer();
    return shuttle.url;
  }

  /**
   * Starts `swarmpost ui`, and returns its link.
   * @param {string} home
   * @param {string[]} [under] A command that runs it.
   * @returns {Promise<string>}
   */
  async ui(home, under = []) {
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
    const shuttle = shuttles.get(home);
    if (shuttle) return shuttle.borrow();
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
    shuttles.get(home)?.borrow();
    const server = this.#servers.findLast(({ spawnargs }) => spawnargs.includes(home));
    if (server?.kill(signal)) await once(server, "exit");
  }

  end() {
    shuttles.forEach((shuttle) => shuttle.end());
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
  const giveBack = shuttles.get(args[1])?.borrow();
  try {
    const output = execFileSync(PROGRAM, ["--json", ...args], { encoding: "utf8", stdio: "pipe", maxBuffer: Infinity });
    return output
      .split("\n")
      .filter(Boolean)
      .map((line) => JSON.parse(line));
  } finally {
    giveBack?.();
  }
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

/**
 * A command that runs another behind a bad link.
 * @param {Record<string, unknown>} link
 */
export const behind = (link) => ["python3", join(import.meta.dirname, "wire.py"), JSON.stringify(link)];

/**
 * Sends many messages with one command, and waits until they are saved.
 * @param {string} home
 * @param {{to: string, text: string, file?: string}[]} messages
 */
export function sendAll(home, messages) {
  const input = messages.map((message) => JSON.stringify(message)).join("\n");
  const args = ["--home", home, "send", "--json-lines", "--wait", "--timeout", "600"];
  execFileSync(PROGRAM, args, { input, stdio: ["pipe", "ignore", "pipe"] });
}

/**
 * The files under a folder that hold `text`. Their program may be running, and remove one between listing and reading.
 * @param {string} folder
 * @param {string} text
 * @returns {string[]}
 */
export function filesWith(folder, text) {
  return readdirSync(folder, { withFileTypes: true }).flatMap((entry) => {
    const path = join(folder, entry.name);
    try {
      if (entry.isDirectory()) return filesWith(path, text);
      return entry.isFile() && readFileSync(path).includes(text) ? [path] : [];
    } catch (error) {
      if (Object(error).code === "ENOENT") return [];
      throw error;
    }
  });
}

/**
 * Notes each error that a page throws, with its time and place.
 * @param {import("playwright-core").Page} page
 * @param {string[]} errors
 */
export function noteErrors(page, errors) {
  page.on("pageerror", ({ message, stack }) =>
    errors.push(`after ${Math.round(process.uptime())} s: ${message}\n${stack}`),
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

/**
 * Like `locator.evaluate`, whose element a redraw may take off the page before it is looked at. It then has no size or style.
 * @template Result
 * @param {import("playwright-core").Locator} locator
 * @param {(element: Element) => Result} look
 * @returns {Promise<Result>}
 */
export async function measure(locator, look) {
  const [page, source] = [locator.page(), `({ look: ${look} })`];
  /** @type {import("playwright-core").JSHandle<{look: (element: Element) => Result}>} */
  const given = await page.evaluateHandle(source);
  for (;;) {
    const seen = await locator.evaluate((element, { look }) => (element.isConnected ? [look(element)] : []), given);
    if (seen.length) return seen[0];
  }
}

export const BROWSER_FLAGS = ["--disable-gpu", "--use-fake-device-for-media-stream"];

/** @param {string} name */
export function onPath(name) {
  const places = process.env.PATH?.split(delimiter).map((folder) => join(folder, name));
  const program = places?.find((path) => existsSync(path));
  if (!program) throw new Error(`install ${name}`);
  return program;
}

export const browserProgram = () => process.env.CHROMIUM ?? onPath("chromium");

/**
 * All that this process has started.
 * @type {{contexts(): import("playwright-core").BrowserContext[]}[]}
 */
export const browsers = [];

export async function launchBrowser() {
  const browser = await chromium.launch({ executablePath: browserProgram(), args: BROWSER_FLAGS });
  browsers.push(browser);
  return browser;
}

/** @param {string} folder */
export async function launchWithProfile(folder) {
  const tabs = await chromium.launchPersistentContext(folder, {
    executablePath: browserProgram(),
    args: BROWSER_FLAGS,
  });
  browsers.push({ contexts: () => [tabs] });
  return tabs;
}
