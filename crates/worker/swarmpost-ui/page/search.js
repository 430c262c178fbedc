// The messages that have the words in the search box.

import { call } from "./api.js";
import { attempt, find, make, showAll } from "./dom.js";
import { isolated, nameOr, time } from "./format.js";
import { t } from "./language.js";
import { go } from "./navigation.js";
import { isMixed, withNumbers } from "./numbers.js";
import { aimAt } from "./thread.js";
import { fileTitle } from "./voice.js";

/** @typedef {import("./api.js").Entry & {conversation: string, excerpt: [string, string, string]}} Found */
/** @typedef {Found & Record<"group" | "to" | "to_name", string | null>} Hit */

const PAGE_HITS = 30;
const TYPING_MILLISECONDS = 150;

const box = find("input", "search");

let [words, limit] = ["", PAGE_HITS];
/** @type {number | undefined} */
let change;
let [isRunning, isStale] = [false, false];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let typing;

/**
 * Searches again when the store has changed, so that deleted text leaves the list.
 * @param {number} latest
 */
export function showHits(latest) {
  if (words && latest !== change) refresh();
  change = latest;
}

const refresh = attempt(async () => {
  isStale = true;
  if (isRunning) return;
  isRunning = true;
  try {
    while (isStale && words) {
      isStale = false;
      await search(words);
    }
  } finally {
    isRunning = false;
  }
});

/** @param {string} sought */
async function search(sought) {
  /** @type {Hit[]} */
  const hits = [];
  for (let before = null; ;) {
    /** @type {{hits: Hit[], next: number | null}} */
    const step = await call("Search", { words: sought, before, limit: limit + 1 - hits.length });
    if (sought !== words) return;
    hits.push(...step.hits);
    before = step.next;
    if (before === null || hits.length > limit) return show(hits, true);
    if (hits.length > find("ul", "hits").children.length) show(hits, false);
  }
}

/**
 * @param {Hit[]} hits
 * @param {boolean} isDone
 */
function show(hits, isDone) {
  const sought = { words: isolated(words) };
  const outcome = hits.length ? t("Messages with {words}", sought) : t("No message has {words}", sought);
  find("section", "found").hidden = !words;
  find("p", "found-text").textContent = words && (isDone ? outcome : t("Searching for {words}", sought));
  find("button", "more-hits").hidden = hits.length <= limit;
  showAll(find("ul", "hits"), hits.slice(0, limit), draw);
}

/** @param {Hit} hit */
function draw(hit) {
  const { row, conversation, excerpt, group, to, to_name, from, from_name, state, written_at, file } = hit;
  const author = state === "received" ? nameOr(from_name, from) : t("You");
  const place = group
    ? t("in {group}", { group: isolated(group) })
    : to && t("to {name}", { name: isolated(nameOr(to_name, to)) });
  const onclick = () => {
    // The hits stay, and the conversations come back with their new mail.
    box.value = "";
    aimAt(conversation, row);
    go(conversation);
  };
  const button = make(
    "button",
    { type: "button", onclick },
    make(
      "span",
      { className: "name" },
      make("bdi", { dir: document.dir }, make("bdi", {}, author), place && ` ${place}`),
    ),
    make("span", { className: "when" }, time(written_at)),
    hit.superseded && make("span", { className: "excerpt warning" }, t("This order no longer stands")),
    make("span", { className: "excerpt", dir: "auto" }, ...marked(excerpt)),
    !!file && make("span", { className: "excerpt", dir: "auto" }, fileTitle(file.name)),
  );
  return make("li", {}, button);
}

/**
 * What was found may be a part of a number, which must stay whole.
 * @param {string[]} excerpt What comes before it, what was found, and what follows.
 */
function marked(excerpt) {
  const text = excerpt.join("");
  const edges = [excerpt[0].length, excerpt[0].length + excerpt[1].length];
  /** @type {(start: number, end: number) => (Node | string)[]} */
  const draw = (start, end) => {
    const [from, to] = edges.map((edge) => Math.min(Math.max(edge, start), end));
    return [text.slice(start, from), from < to ? make("mark", {}, text.slice(from, to)) : "", text.slice(to, end)];
  };
  return isMixed(text) ? withNumbers(text, draw) : draw(0, text.length);
}

/** @param {string} next */
function seek(next) {
  [words, limit] = [next, PAGE_HITS];
  show([], false);
  clearTimeout(typing);
  typing = setTimeout(refresh, TYPING_MILLISECONDS);
}

box.addEventListener("input", () => seek(box.value.trim()));
find("ul", "conversations").addEventListener("click", () => seek(""));
find("button", "end-search").onclick = () => {
  box.value = "";
  box.dispatchEvent(new Event("input"));
};
find("button", "more-hits").onclick = () => {
  limit += PAGE_HITS;
  refresh();
};
