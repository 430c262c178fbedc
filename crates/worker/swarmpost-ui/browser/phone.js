// A worker who has only the web app, in a browser that keeps its files and can be killed.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

import { Host } from "./host.js";
import { BROWSER_FLAGS, behind, browserProgram, browsers, hands, noteErrors, run } from "./world.js";

export class Phone {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;
  /** @type {import("playwright-core").BrowserContext | undefined} */
  #tabs;
  /** @type {string[]} */
  errors = [];
  /**
   * The link that its browser is behind from its next start, as `wire.py` takes it. No host is beyond that.
   * @type {Record<string, unknown> | undefined}
   */
  wire;

  /**
   * @param {import("./world.js").World} world
   * @param {Host} host
   */
  constructor(world, host) {
    this.host = host;
    this.profile = mkdtempSync(join(world.folder, "phone-"));
    /** @type {string} */
    this.link = run("web", "--link", host.url, "--invite", join(world.network, "invite"))[0].link;
  }

  /**
   * One with a host of its own, which ends with the test.
   * @param {import("node:test").TestContext} context
   * @param {import("./world.js").World} world
   */
  static async of(context, world) {
    const phone = new Phone(world, await new Host().start());
    context.after(() => phone.kill().then(() => phone.host.stop()));
    return phone;
  }

  async #launch() {
    const flags = ["--headless", "--no-first-run", "--disable-background-networking", "--disable-component-update"];
    // Each start would else draw the address bar's menus, in processes of their own.
    flags.push("--disable-features=WebUIOmniboxPopup,WebUIOmniboxAimPopup");
    if (process.getuid?.() === 0) flags.push("--no-sandbox");
    flags.push(...BROWSER_FLAGS, `--user-data-dir=${this.profile}`, "about:blank");
    // `wire.py` adds "--port" and the one that it carries.
    const named = [
      "bash",
      "-c",
      'exec "${@:1:$#-2}" --remote-debugging-port="${@: -1}"',
      "-",
      browserProgram(),
      ...flags,
    ];
    const [program, ...args] = this.wire ? [...behind(this.wire), ...named] : [...named, "--port", "0"];
    const browser = spawn(program, args, { stdio: ["pipe", "ignore", "pipe"], detached: true });
    this.#process = browser;
    for await (const line of createInterface(browser.stderr)) {
      const address = line.match(/ws:\/\/\S+/)?.[0];
      if (!address) continue;
      browser.stderr.resume();
      const connected = await chromium.connectOverCDP(address);
      browsers.push(connected);
      return connected.contexts()[0];
    }
    throw new Error("the browser did not start");
  }

  /** Opens a tab of 360 by 700 pixels, with a touch screen. */
  async open(url = this.host.url) {
    const page = await (this.#tabs ??= await this.#launch()).newPage();
    noteErrors(page, this.errors);
    const tools = await page.context().newCDPSession(page);
    await page.setViewportSize({ width: 360, height: 700 });
    await tools.send("Emulation.setTouchEmulationEnabled", { enabled: true });
    await page.goto(url);
    const hand = hands(page);
    return {
      page,
      tools,
      ...hand,
      /** @param {string} text */
      async write(text) {
        await page.getByRole("textbox", { name: "Message" }).fill(text);
        await hand.button("Send").click();
      },
      /**
       * @param {string} name
       * @param {string} address
       */
      async addContact(name, address) {
        await hand.button("+ Contact").click();
        await page.locator("#contact-name").fill(name);
        await page.locator("#contact-address").fill(address);
        await hand.button("Add").click();
        await page.getByRole("heading", { name }).waitFor();
      },
    };
  }

  /** Joins by the link, and puts the phrase on paper. */
  async join() {
    const tab = await this.open(this.link);
    await tab.button("Join").click();
    await tab.page.locator("#words li").last().waitFor();
    const words = await tab.page.locator("#words li").allTextContents();
    await tab.button("I have written them").click();
    for (const label of await tab.page.locator("#asked-words label").all()) {
      await label.locator("input").fill(words[Number((await label.innerText()).match(/\d+/)) - 1]);
    }
    await tab.button("Check").click();
    await tab.page.locator("#phrase").waitFor({ state: "hidden" });
    const address = (await tab.page.locator("#address", { hasText: "sp1" }).textContent()) ?? "";
    await tab.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
    return { ...tab, address, phrase: words.join(" ") };
  }

  /** The group of the browser's processes. */
  get group() {
    return Number(this.#process?.pid);
  }

  /** Has the browser end of itself. */
  async close() {
    const [browser, tools] = [this.#process, await this.#tabs?.browser()?.newBrowserCDPSession()];
    this.#process = this.#tabs = undefined;
    if (browser) await Promise.all([once(browser, "exit"), tools?.send("Browser.close").catch(() => {})]);
  }

  /** Kills all of the browser's processes at once. */
  async kill() {
    const browser = this.#process;
    this.#process = this.#tabs = undefined;
    if (!browser?.pid) return;
    process.kill(-browser.pid, "SIGKILL");
    await once(browser, "exit");
  }
}
