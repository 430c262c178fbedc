// Lets the page's tests run in the web app. They look at a worker's home with commands, so its store travels: it is in
// the browser, but for as long as a command runs. Commands block their thread, so the host has one of its own.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

import { Host } from "./host.js";

const PATIENCE_MILLISECONDS = 60_000;
/** The shared numbers: where the store is, and where it is wanted. */
const [PLACE, WISH] = [0, 1];
const [HOME, BROWSER, ON_ITS_WAY] = [0, 1, 2];
/** Where a database says that it has a log. A home's does, and the app's cannot. */
const LOG_VERSIONS = 18;
const KEY_SCRIPT = `import sqlite3, sys
with sqlite3.connect(sys.argv[1]) as keys:
    keys.execute("CREATE TABLE key (one INTEGER PRIMARY KEY, file, is_phrase_written)")
    keys.execute("INSERT INTO key VALUES (1, ?, 1)", [sys.stdin.buffer.read()])`;

export class Shuttle {
  #numbers = new Int32Array(new SharedArrayBuffer(8));
  #thread;

  /** @param {string} home */
  constructor(home) {
    this.#thread = new Worker(new URL(import.meta.url), { workerData: { home, numbers: this.#numbers } });
    /** @type {Promise<string>} */
    this.url = once(this.#thread, "message").then(([url]) => url);
  }

  /** The next page that loads takes the store. */
  offer() {
    Atomics.store(this.#numbers, WISH, BROWSER);
  }

  /** Brings the store home, and returns what puts things back as they were. */
  borrow() {
    const [place, wish] = [Atomics.load(this.#numbers, PLACE), Atomics.load(this.#numbers, WISH)];
    this.#move(HOME);
    return () => (place === BROWSER ? this.#move(BROWSER) : void Atomics.store(this.#numbers, WISH, wish));
  }

  /** @param {number} to */
  #move(to) {
    Atomics.store(this.#numbers, WISH, to);
    for (let place; (place = Atomics.load(this.#numbers, PLACE)) !== to;) {
      const outcome = Atomics.wait(this.#numbers, PLACE, place, PATIENCE_MILLISECONDS);
      if (outcome === "timed-out") throw new Error("no page has moved the store");
    }
  }

  end() {
    return this.#thread.terminate();
  }
}

/** @param {{home: string, numbers: Int32Array}} shared */
async function serve({ home, numbers }) {
  const [store, key, keys] = [join(home, "mail.db"), readFileSync(join(home, "key")), `${home}-key.db`];
  execFileSync("python3", ["-c", KEY_SCRIPT, keys], { input: key });
  /** @param {number} place */
  const arrive = (place) => (Atomics.store(numbers, PLACE, place), Atomics.notify(numbers, PLACE), "");
  /** @type {Record<string, (request: import("node:http").IncomingMessage) => Promise<string | Buffer>>} */
  const answers = {
    "page.js": async () => readFileSync(join(import.meta.dirname, "shuttle-page.js")),
    place: async () => String(Atomics.load(numbers, PLACE)),
    name: async () => `mail-${key.subarray(1, 9).toString("hex")}.db`,
    key: async () => readFileSync(keys),
    taken: async () => arrive(BROWSER),
    async next(request) {
      for (; !request.socket.destroyed; await setTimeout(5)) {
        const [place, wish] = [Atomics.load(numbers, PLACE), Atomics.load(numbers, WISH)];
        if (place === wish) continue;
        if (place === BROWSER) return "give";
        arrive(ON_ITS_WAY);
        // A command may have found it at home just now.
        if (Atomics.load(numbers, WISH) === BROWSER) return "take";
        arrive(HOME);
      }
      return "";
    },
    async store() {
      // The home's owner may take a moment to close it.
      while (existsSync(`${store}-wal`)) await setTimeout(5);
      return readFileSync(store).fill(1, LOG_VERSIONS, LOG_VERSIONS + 2);
    },
    async given(request) {
      ["-wal", "-shm"].forEach((suffix) => rmSync(store + suffix, { force: true }));
      writeFileSync(store, (await buffer(request)).fill(2, LOG_VERSIONS, LOG_VERSIONS + 2));
      return arrive(HOME);
    },
  };
  const host = new Host();
  host.publish("app/owner.js", (text) => `import "../shuttle/page.js";\n${text}`);
  host.answers = (request, response) => {
    const answer = answers[request.url?.split("/shuttle/")[1] ?? ""];
    answer?.(request).then((body) => response.writeHead(200, { "Content-Type": "text/javascript" }).end(body));
    return !!answer;
  };
  parentPort?.postMessage((await host.start()).url);
}

if (!isMainThread) await serve(workerData);
