// A page with a proxy, a leaver in a hurry, and an invite that is revoked, which ends this file's network for its workers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { largePhoto, newWorker, start, world } from "./setting.js";
import { UI_ONLY, keyBytes, run } from "./world.js";

/**
 * Sends a file as the page does.
 * @param {string} link
 * @param {string} key
 * @param {Buffer} data
 * @param {boolean} [isPhoto]
 */
function post(link, key, data, isPhoto) {
  const body = new FormData();
  body.set("text", "With a file");
  body.set("file", new Blob([new Uint8Array(data)]), "field.jpg");
  body.set("file_name", "field.jpg");
  if (isPhoto) body.set("photo", "");
  return fetch(`${link}api/conversations/${key}`, { method: "POST", body });
}

test("a page with a proxy takes no file that another program would send without it", UI_ONLY, async (context) => {
  const { me, page } = await start(context);
  await page.getByText("Connected").waitFor();
  const proxied = await world.ui(me.home, ["env", "ALL_PROXY=socks5://127.0.0.1:9", "NO_PROXY=", "no_proxy="]);
  const answer = await post(proxied, me.run("contact", "list")[0].key, Buffer.from("names"));
  assert.match(await answer.text(), /without the proxy/);
  assert.deepEqual(me.run("history", "Amina"), []);
});

test("leaving sends first what is still being prepared", UI_ONLY, async () => {
  const [admin, me, photo] = [newWorker(), newWorker(), readFileSync(await largePhoto())];
  me.run("contact", "add", "Admin", admin.address);
  admin.run("group", "create", "Clinic", me.address, "--wait");
  me.run("sync");
  const [link, { key }] = [await world.serve(me.home), me.run("group", "list")[0]];
  assert.ok((await post(link, key, photo, true)).ok);
  const leave = { name: "ChangeGroup", with: { group: { Key: keyBytes(key) }, change: "Leave" } };
  const [headers, body] = [{ "Content-Type": "application/json" }, JSON.stringify(leave)];
  assert.ok((await fetch(`${link}api/call`, { method: "POST", headers, body })).ok);
  me.run("sync");
  assert.equal(admin.run("fetch").filter(({ text }) => text === "With a file").length, 1);
});

test("the page says what stops its mail", async (context) => {
  const { me, page } = await start(context);
  await world.stop(me.home, "SIGINT");
  run("network", "pass", "--dir", world.network, "rotate");
  run("network", "pass", "--dir", world.network, "revoke", "1");
  await page.goto(await world.serve(me.home));
  await page.locator("#link", { hasText: "no longer accepts this invite" }).waitFor({ timeout: 90_000 });
});
