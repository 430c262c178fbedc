// The web app's shell: the core runs in this browser. `site.js` puts it in the place of `../shell.js`.

import { keyBytes } from "../api.js";
import { t } from "../language.js";
import { showAccount } from "./account.js";
import { Ended } from "./calls.js";
import { CLEARED, noteDamage } from "./damage.js";
import { entered, wipe } from "./entrance.js";
import { showKeeping } from "./keeping.js";
import { notify } from "./notifications.js";
import * as owner from "./owner.js";

const AWAITS_CODECS = t("This goes as soon as the part of the app for photos and files has been downloaded.");

/**
 * A command takes effect once under its key, however often a core ends before it has answered.
 * @param {string} name
 * @param {object} fields
 */
async function call(name, fields) {
  await entered;
  return owner.call("call", { name, with: fields, key: [...crypto.getRandomValues(new Uint8Array(16))] });
}

/** @param {import("../api.js").Written["file"]} file */
const fileFields = (file) => ({ file_name: file?.name, data: new Uint8Array(file?.data ?? new ArrayBuffer(0)) });

/** @type {import("../api.js").Shell} */
export const shell = {
  call,
  wipe,
  fileOf: (row) => owner.call("fileOf", row),
  sketchOf: (row) => owner.call("sketchOf", row),
  unqueuedFile: async (id) => (await call("GetUnqueued", { id })).data.buffer,
  erase: (row) => call("DeleteEvenUnsent", { row }).then(() => []),
  keepDraftFile: (key, file) =>
    call("KeepDraftFile", { conversation: keyBytes(key), message: { text: "", ...fileFields(file) } }),

  post(key, { text, file, asPhoto, asVoice, urgent, replaces, reply, draft }) {
    const message = { text, urgent, ...fileFields(file) };
    return call("Accept", {
      to: { Key: keyBytes(key) },
      message,
      how: asVoice ? "voice" : asPhoto ? "photo" : "original",
      replaces: replaces ?? null,
      reply: reply ?? null,
      draft: draft ?? null,
    });
  },

  async nextState(change) {
    await entered;
    // Without a `change`, the page is already saying why it has no state.
    const state = await (change === undefined ? owner.call : owner.callNow)("nextState", change).catch((error) => {
      if (!(error instanceof Ended)) throw error;
      throw new Error(owner.isAway() ? owner.AWAY : t("Starting again"), {
        cause: "no core",
      });
    });
    state.obstacle &&= noteDamage(state.obstacle);
    if (state.isCleared) state.obstacle = CLEARED;
    for (const one of state.lacksCodecs ? state.unqueued : []) {
      if (one.file_name && one.preparation !== "voice") one.problem ??= { text: AWAITS_CODECS, isUnsure: true };
    }
    showAccount(state);
    showKeeping(state);
    notify(state);
    return state;
  },
};
