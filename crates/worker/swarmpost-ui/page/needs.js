// What needs the worker, in one list.

import { openBoard } from "./board.js";
import { postWords } from "./core-words.js";
import { find, make, showAll } from "./dom.js";
import { plural, t } from "./language.js";
import { go } from "./navigation.js";
import { aimAt } from "./thread.js";
import { fileTitle } from "./voice.js";

/**
 * @typedef {object} Need
 * @property {"help" | "mailbox_full" | "roll_call" | "refused_answer" | "urgent" | "refused"} kind
 * @property {string} key
 * @property {string} name
 * @property {number} count
 * @property {number | null} row
 * @property {string} text
 * @property {number | null} roll_call
 */

const [button, dialog, list] = [find("button", "show-needs"), find("dialog", "needs"), find("ul", "needs-list")];

/** @type {Need[]} */
let needs = [];

/** @param {Need[]} latest */
export function showNeeds(latest) {
  needs = latest;
  button.hidden = needs.length === 0;
  button.textContent = t("What needs me ({count})", { count: needs.length });
  if (button.hidden) dialog.close();
  showAll(list, dialog.open ? needs : [], drawNeed);
}

/** @param {Need} need */
export function drawNeed({ kind, key, name, count: many, row, text, roll_call }) {
  const what = {
    help: plural(many, "{count} in need of help", "{count} in need of help"),
    mailbox_full: t("Your mailbox is full"),
    roll_call: t("Roll call"),
    refused_answer: t("Your answer is refused"),
    urgent: plural(many, "{count} urgent message", "{count} urgent messages"),
    refused: plural(many, "{count} refused message", "{count} refused messages"),
  }[kind];
  const onclick = () => {
    item.closest("dialog")?.close();
    if (kind === "help" && roll_call) return openBoard(roll_call);
    if (kind === "mailbox_full") return find("button", "make-room").click();
    if (row !== null) aimAt(key, row);
    go(key);
  };
  const about = kind === "mailbox_full" ? [t("Make room")] : [name, fileTitle(postWords(text))];
  const lines = [make("strong", { className: "warning" }, what), ...about.map((line) => make("bdi", {}, line))];
  const item = make("li", { className: "need" }, make("button", { type: "button", onclick }, ...lines));
  return item;
}

button.onclick = () => {
  dialog.showModal();
  showNeeds(needs);
};
