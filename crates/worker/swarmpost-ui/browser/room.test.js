// The web app's measure of its room, on a made-up disk that has less than the browser's quota.

import assert from "node:assert/strict";
import { test } from "node:test";

import { freeBytes, measureQuota, prepareProof } from "../page/app/room.js";

test("texts that fill the disk are noticed, and so is room that comes back", async (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  let [usage, disk, written] = [0, 20 << 20, 0];
  const probe = {
    truncate() {},
    close() {},
    write(/** @type {Uint8Array} */ { length }, /** @type {{at: number}} */ { at }) {
      written += length;
      return usage + at + length <= disk ? length : 0;
    },
  };
  const storage = {
    estimate: async () => ({ quota: 1e10, usage }),
    getDirectory: async () => ({ getFileHandle: async () => ({ createSyncAccessHandle: () => probe }) }),
  };
  Object.defineProperty(globalThis, "navigator", { value: { storage } });
  const look = async () => (await prepareProof(), await measureQuota(), freeBytes(0));

  await look();
  usage += 1 << 20;
  await look();
  assert.equal(written, 0, "a few texts cost no proof");
  usage += 3 << 20;
  assert.equal(await look(), 16 << 20);
  disk = 1 << 30;
  context.mock.timers.tick(61_000);
  assert.ok((await look()) > 1e9);
});
