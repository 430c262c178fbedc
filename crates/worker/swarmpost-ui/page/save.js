// Hands a file to the browser, to be saved.

import { make } from "./dom.js";

/** A browser has started to save a file by then. */
const SAVE_MILLISECONDS = 60_000;

/**
 * @param {Blob} contents
 * @param {string} name
 */
export function save(contents, name) {
  const href = URL.createObjectURL(contents);
  make("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), SAVE_MILLISECONDS);
}
