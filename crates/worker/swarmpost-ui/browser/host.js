// A plain static host for the web app, which remembers what it was asked.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join, resolve } from "node:path";

export const SITE = resolve(process.env.SWARMPOST_SITE ?? join(import.meta.dirname, "../../../../target/site"));

/** @type {Record<string, string>} */
const TYPES = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".svg": "image/svg+xml",
  ".png": "image/png",
  ".json": "application/json",
  ".wasm": "application/wasm",
};

export class Host {
  /** @type {string[]} */
  requests = [];
  url = "";
  /**
   * What it serves in the place of a file. Nothing is a 404.
   * @type {(path: string, data: Buffer) => Buffer | string | undefined}
   */
  change = (_, data) => data;

  #server = createServer(async (request, response) => {
    this.requests.push(`${request.url} ${JSON.stringify(request.headers)}`);
    if (this.answers(request, response)) return;
    const path = new URL(request.url ?? "", this.url).pathname.slice(1) || "index.html";
    const data = await readFile(join(this.folder, path)).then(
      (data) => this.change(path, data),
      () => undefined,
    );
    response.writeHead(data === undefined ? 404 : 200, { "Content-Type": TYPES[extname(path)] ?? "" }).end(data);
  });

  constructor(folder = SITE) {
    this.folder = folder;
    /** @type {(request: import("node:http").IncomingMessage, response: import("node:http").ServerResponse) => boolean} */
    this.answers = () => false;
  }

  /**
   * Serves a version in which one file is another. A script is edited as it was written, and not as it was minified.
   * @param {string} name
   * @param {(text: string) => string} edit
   */
  publish(name, edit) {
    const old = readFileSync(join(this.folder, name), "utf8");
    const source = name.endsWith(".js") ? readFileSync(join(import.meta.dirname, "../page", name), "utf8") : old;
    const edited = edit(source);
    assert.notEqual(edited, source);
    const [before, after] = [old, edited].map((text) => createHash("sha256").update(text).digest("base64"));
    this.change = (path, data) => {
      if (path !== "service-worker.js") return path === name ? edited : data;
      return String(data).replace(before, after).replace('"version": "', `$&${after}`);
    };
  }

  /** It keeps its port, and so its browsers' stores. */
  async start() {
    await once(this.#server.listen(this.url ? Number(new URL(this.url).port) : 0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}/`;
    return this;
  }

  stop() {
    this.#server.close();
    this.#server.closeAllConnections();
  }
}
