// What the page remembers between visits: drafts, and warnings that were dismissed. The store keeps it, sealed.

import { call } from "./api.js";

const WRITE_MILLISECONDS = 1000;

/** @type {Record<string, string>} */
let notes = {};
/** @type {Promise<void> | undefined} */
let loading;
/** @type {Set<string>} */
const unwritten = new Set();
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let writing = Promise.resolve();

export function loadNotes() {
  return (loading ??= call("GetPageNotes").then(
    (stored) => void (notes = stored),
    () => void (loading = undefined),
  ));
}

/** @param {string} name */
export const noteOf = (name) => notes[name] ?? "";

/**
 * @param {string} name
 * @param {string} text None forgets it.
 */
export function setNote(name, text) {
  if (noteOf(name) === text) return;
  notes[name] = text;
  unwritten.add(name);
  timer ??= setTimeout(writeNotes, WRITE_MILLISECONDS);
}

/** One that fails is tried again with the next. */
export function writeNotes() {
  clearTimeout(timer);
  timer = undefined;
  for (const name of unwritten) {
    const write = () => call("SetPageNote", { name, text: notes[name] }).catch(() => void unwritten.add(name));
    writing = writing.then(write);
  }
  unwritten.clear();
}

// A phone may end a page that is out of sight, with no warning.
document.addEventListener("visibilitychange", writeNotes);
