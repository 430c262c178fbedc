// A network and a browser for one file of tests, in which each test has a worker of its own.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";

import "./witness.js";
import { World, hands, launchBrowser, noteErrors } from "./world.js";

export const browser = await launchBrowser();
export const world = new World();
after(() => browser.close().finally(() => world.end()));
world.up();

let workers = 0;
export const newWorker = () => world.worker(`worker${++workers}`);

/**
 * A worker with the page open, and their contact Amina.
 * @param {import("node:test").TestContext} context
 */
export async function start(context) {
  const [me, amina] = [newWorker(), newWorker()];
  me.run("contact", "add", "Amina", amina.address);
  amina.run("contact", "add", "Me", me.address);
  const tabs = await browser.newContext({ viewport: { width: 1100, height: 760 } });
  const page = await tabs.newPage();
  /** @type {string[]} */
  const errors = [];
  noteErrors(page, errors);
  context.after(() => tabs.close().then(() => assert.deepEqual(errors, [])));
  await page.goto(await world.serve(me.home));
  return { me, amina, page, ...hands(page) };
}

/**
 * @param {string} name
 * @param {string | Buffer} data
 */
export function file(name, data) {
  writeFileSync(join(world.folder, name), data);
  return join(world.folder, name);
}

/** A picture that takes a while to scale. */
export const largePhoto = () => photo(7000, 5000);

/** A JPEG that travels in parts. */
export async function photo(width = 480, height = 320) {
  const page = await browser.newPage();
  const url = await page.evaluate(
    ([width, height]) => {
      const canvas = Object.assign(document.createElement("canvas"), { width, height });
      const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
      for (let dot = 0; dot < (width * height) / 175; dot++) {
        pen.fillStyle = `hsl(${dot} 60% 50%)`;
        pen.fillRect((dot * 7919) % width, (dot * 3571) % (height - 1), 20, 20);
      }
      return canvas.toDataURL("image/jpeg", 0.9);
    },
    [width, height],
  );
  await page.close();
  return file("field.jpg", Buffer.from(url.split(",")[1], "base64"));
}

/**
 * Returns what has a worker send numbered texts to the contact "Me", far sooner than a command for each would.
 * @param {ReturnType<typeof world.worker>} worker
 */
export async function sender(worker) {
  const path = `${await world.ui(worker.home)}api/conversations/${worker.run("contact", "list")[0].key}`;
  let last = 0;
  /**
   * @param {number} count
   * @param {boolean} [urgent]
   * @param {number} [noiseBytes] Makes each that much longer on the link.
   */
  return async (count, urgent, noiseBytes = 0) => {
    for (let sent = 0; sent < count; sent++) {
      const body = new FormData();
      body.set("text", `Reading ${++last}.${randomBytes(noiseBytes).toString("base64")}`);
      if (urgent) body.set("urgent", "");
      await fetch(path, { method: "POST", body });
    }
    worker.run("sync");
  };
}
