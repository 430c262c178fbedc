// Correcting or withdrawing one of the worker's own messages.

import { call } from "./api.js";
import { ask, attempt, find, submitsOnce } from "./dom.js";
import { t } from "./language.js";

const [dialog, text] = [find("dialog", "change"), find("textarea", "change-text")];

/** @param {import("./api.js").Entry} entry */
export function openChange({ row, text: words }) {
  text.value = words;
  // A box rewrites line breaks.
  const before = text.value;
  submitsOnce(find("form", "change-form"), async () => {
    if (text.value !== before) await call("Correct", { row, text: text.value });
    dialog.close();
  });
  find("button", "withdraw").onclick = attempt(async () => {
    const question = t("Withdraw this message for everybody? They may have read it already.");
    if (!(await ask(question, t("Withdraw")))) return;
    await call("Withdraw", { row });
    dialog.close();
  });
  dialog.showModal();
}

// The words may disappear by their timer.
dialog.onclose = () => dialog.open || (text.value = "");
