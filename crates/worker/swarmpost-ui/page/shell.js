// The shell of `swarmpost ui`: the core is in a program that serves this page. The web app has `app/shell.js` instead.

import { t } from "./language.js";
import { CLAIM, ROOT } from "./secret.js";

let isClaimed = false;

/**
 * @param {string} path
 * @param {RequestInit} [options]
 */
async function request(path, options) {
  isClaimed ||= (await reach(CLAIM, { method: "POST" })).ok;
  return reach(`${ROOT}api/${path}`, options);
}

/**
 * @param {string} url
 * @param {RequestInit} [options]
 */
async function reach(url, options) {
  const response = await fetch(url, options).catch(() => {
    throw new Error(t("Swarmpost has stopped. Run “swarmpost ui” again, and open the link that it prints."));
  });
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response;
}

/**
 * @param {string} path
 * @param {import("./api.js").Written} message
 */
async function postForm(path, { text, file, asPhoto, asVoice, urgent, replaces, reply, draft }) {
  const body = new FormData();
  // As blobs, because a form rewrites the line breaks in its strings, and the quotes in its files' names.
  body.set("text", new Blob([text]));
  if (file) {
    body.set("file", new Blob([file.data]));
    body.set("file_name", new Blob([file.name]));
  }
  if (asVoice) body.set("voice", "");
  else if (asPhoto) body.set("photo", "");
  if (draft !== undefined) body.set("draft", new Blob([draft]));
  if (urgent) body.set("urgent", "");
  if (replaces) body.set("replaces", String(replaces));
  if (reply) body.set("reply", String(reply));
  await request(path, { method: "POST", body });
}

/** @type {import("./api.js").Shell} */
export const shell = {
  nextState: async (change) => (await request(change === undefined ? "state" : `state?after=${change}`)).json(),
  fileOf: async (row) => (await request(`files/${row}`)).arrayBuffer(),
  sketchOf: async (row) => (await request(`sketches/${row}`)).arrayBuffer(),
  unqueuedFile: async (id) => (await request(`unqueued/${id}/file`)).arrayBuffer(),
  erase: async (row) => (await request(`messages/${row}`, { method: "DELETE" })).json(),

  async wipe() {
    /** @type {string[]} */
    const staying = await (await request("wipe", { method: "POST" })).json();
    indexedDB.deleteDatabase("courier");
    const text = [t("This device is wiped."), ...staying.map((path) => t("{path} stays.", { path }))].join("\n");
    // What was shown is still in this page's memory.
    window.onbeforeunload = null;
    location.replace(URL.createObjectURL(new Blob([text], { type: "text/plain;charset=utf-8" })));
  },

  async call(name, fields) {
    const files = Object.entries(fields).filter(([, value]) => value instanceof Uint8Array);
    const others = Object.entries(fields).filter(([, value]) => !(value instanceof Uint8Array));
    const json = JSON.stringify({ name, with: Object.fromEntries(others) });
    if (files.length === 0) {
      const headers = { "Content-Type": "application/json" };
      return (await request("call", { method: "POST", headers, body: json })).json();
    }
    const body = new FormData();
    for (const [field, value] of [["call", json], ...files]) body.append(field, new Blob([value]));
    return (await request("call-with-bytes", { method: "POST", body })).json();
  },

  keepDraftFile: (key, file) => postForm(`drafts/${key}`, { text: "", file, asPhoto: false, urgent: false }),

  async post(key, message) {
    await postForm(`conversations/${key}`, message).catch((error) => {
      // With no answer, the program may have stored it just before it ended.
      throw error.cause
        ? error
        : new Error(t("Perhaps not sent. {why} Look there before you send this again.", { why: error.message }), {
            cause: "unsure",
          });
    });
  },
};
