// Saving a backup, and adding one. The core does the work, a step at a time.

import { call } from "./api.js";
import { find, submitsOnce } from "./dom.js";
import { both, messageCount } from "./format.js";
import { plural, t } from "./language.js";
import { save } from "./save.js";

/** @typedef {{messages: number, unsent: number, files: number}} Tally */

const WINDOW_BYTES = 1 << 20;

const [form, outcome] = [find("form", "take-backup-form"), find("p", "backup-state")];

/** @param {boolean} holdsPhrase */
export function showBackups(holdsPhrase) {
  find("label", "backup-phrase-label").hidden = holdsPhrase;
}

/** @param {Tally} tally */
const describe = ({ messages, files }) => ({
  contents: both(messageCount(messages), plural(files, "{count} file", "{count} files")),
});

/**
 * @param {Blob} blob
 * @returns {Promise<string>}
 */
function toBase64(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(blob);
  });
}

submitsOnce(find("form", "backup-form"), async () => {
  // As blobs, which a browser may keep on its disk.
  const parts = [];
  let step;
  do {
    step = await call("BackUp", { place: step?.place ?? null });
    parts.push(new Blob([Uint8Array.from(atob(step.data), (letter) => letter.charCodeAt(0))]));
    outcome.textContent = t("Writing: {contents} so far…", describe(step.tally));
  } while (step.place);
  save(
    new Blob(parts, { type: "application/octet-stream" }),
    `swarmpost-${new Date().toISOString().slice(0, 10)}.backup`,
  );
  outcome.textContent = t("The backup has {contents}.", describe(step.tally));
  if (step.tally.damaged)
    outcome.append(
      " ",
      plural(step.tally.damaged, "It lacks {count} damaged message.", "It lacks {count} damaged messages."),
    );
});

submitsOnce(form, async () => {
  const file = find("input", "backup-file").files?.[0] ?? new Blob();
  const phrase = find("textarea", "backup-phrase").value.trim() || null;
  let step;
  do {
    /** @type {number} */
    const offset = step?.offset ?? 0;
    const data = await toBase64(file.slice(offset, offset + WINDOW_BYTES));
    step = await call("TakeBackup", { place: step?.place ?? null, data, phrase });
    outcome.textContent = t("Reading: {contents} so far…", describe(step.tally));
  } while (step.place);
  form.reset();
  outcome.textContent = t("The backup has added {contents}.", describe(step.tally));
  if (step.tally.unsent)
    outcome.append(
      " ",
      plural(
        step.tally.unsent,
        "{count} message had yet to be saved: see “Cancelled”.",
        "{count} messages had yet to be saved: see “Cancelled”.",
      ),
    );
  if (step.damaged) throw new Error(t("That backup is damaged or cut short. All that could be read has been added."));
});

find("dialog", "backups").onclose = () => {
  form.reset();
  outcome.textContent = "";
};
