// What a message says of another, and what has been said of it since.

import { postWords } from "./core-words.js";
import { attempt, make } from "./dom.js";
import { nameOr } from "./format.js";
import { t } from "./language.js";
import { fileTitle } from "./voice.js";

/** @import { Entry } from "./api.js" */

/**
 * One line that stands for a message, in a quote or a list.
 * @param {Pick<Entry, "text" | "superseded" | "withdrawn" | "kind">} message
 * @param {string | null | undefined} fileName
 */
export function briefly({ text, superseded, withdrawn, kind }, fileName) {
  if (withdrawn) return t("This message was withdrawn");
  if (superseded) return t("These words no longer stand");
  return kind === "withdrawal" ? t("Withdraws an earlier message") : text || fileTitle(fileName ?? "");
}

/**
 * @param {Entry} entry
 * @param {{inGroup: boolean, me: string}} where
 * @param {(row: number) => Promise<void>} goTo
 */
export function drawRelations(entry, { inGroup, me }, goTo) {
  const { kind, revises, reply_to: quote, superseded, withdrawn, former_text, revised_by } = entry;
  /**
   * @param {string} className
   * @param {number | null | undefined} row
   * @param {(Node | string | false)[]} words
   */
  const leading = (className, row, ...words) =>
    row
      ? make("button", { className: `relation ${className}`, onclick: attempt(() => goTo(row)) }, ...words)
      : make("p", { className: `relation ${className}` }, ...words);

  if (withdrawn) return [make("p", { className: "relation" }, briefly(entry, null))];
  const lines = [];
  if (typeof former_text === "string") {
    lines.push(leading("warning", revised_by, revised_by ? t("Corrected: see the new words") : briefly(entry, null)));
  } else if (superseded) {
    lines.push(make("p", { className: "warning" }, t("This order no longer stands")));
  } else if (revises) {
    const what = kind === "withdrawal" ? briefly(entry, null) : t("Corrects an earlier message");
    lines.push(leading("warning", revises.row, what));
  }
  if (quote?.from) {
    const [name, words] = [
      quote.from === me ? t("You") : nameOr(quote.from_name, quote.from),
      briefly(quote, quote.file),
    ];
    lines.push(
      leading(
        "quote",
        quote.row,
        make("bdi", { className: "sender" }, name),
        make("bdi", {}, inGroup ? postWords(words) : words),
      ),
    );
  } else if (quote) {
    lines.push(leading("quote", null, t("In reply to a message that is not on this device")));
  }
  return [...lines, !!former_text && make("del", { className: "former", dir: "auto" }, former_text)];
}
