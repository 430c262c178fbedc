// Which stretch of a conversation is on the page. It moves only when the reader does, or is at the end.

import { history } from "./api.js";
import { find } from "./dom.js";

/** @import { Entry } from "./api.js" */

/**
 * @typedef {object} Stretch So many messages `before` a row, and `from` it on. Without a row, the last ones.
 * @property {number} [at]
 * @property {number} before
 * @property {number} from
 */

const PAGE_MESSAGES = 50;
/** Past this many, showing more at one end takes some off the other. */
const SHOWN_MESSAGES_MAX = 200;
/** A browser may stop a fraction short of the end. */
const END_PIXELS = 4;

/** @type {Stretch} */
export const LATEST = { before: PAGE_MESSAGES, from: 0 };

const scroller = find("div", "scroller");

/**
 * @param {number} row
 * @returns {Stretch}
 */
export function around(row) {
  return { at: row, before: PAGE_MESSAGES, from: PAGE_MESSAGES };
}

/**
 * The first message that is on screen.
 * @param {Entry[]} shown
 */
function topmost(shown) {
  const top = scroller.getBoundingClientRect().top;
  return shown.findIndex(({ row }) => (document.getElementById(`m${row}`)?.getBoundingClientRect().bottom ?? 0) > top);
}

/** The scroller is reversed, so it counts up from its end. */
export function isAtEnd() {
  return scroller.scrollTop > -END_PIXELS;
}

/**
 * What is on the page now, with a page `more` at one end if asked, and whatever has come since.
 * @param {Entry[]} shown
 * @param {boolean} hasLater
 * @param {"earlier" | "later"} [more]
 * @returns {Stretch}
 */
export function kept(shown, hasLater, more) {
  const place = topmost(shown);
  if (place < 0 || (!more && !hasLater && isAtEnd())) return { before: Math.max(PAGE_MESSAGES, shown.length), from: 0 };
  let [before, from] = [place, shown.length - place];
  if (more === "earlier") before = Math.min(before + PAGE_MESSAGES, SHOWN_MESSAGES_MAX - PAGE_MESSAGES);
  if (more === "later") from = Math.min(from + PAGE_MESSAGES, SHOWN_MESSAGES_MAX);
  if (more === "later") before = Math.min(before, SHOWN_MESSAGES_MAX - from);
  const room = SHOWN_MESSAGES_MAX - before;
  return { at: shown[place].row, before, from: hasLater ? Math.min(from, room) : room };
}

/**
 * Asks for one more at each end, which tells whether there are more.
 * @param {string} key
 * @param {Stretch} stretch
 */
export async function fetchStretch(key, { at, before, from }) {
  const all = await history(key, at, before + 1, from + 1);
  const earlier = all.filter(({ onward }) => !onward).length;
  const [hasEarlier, hasLater] = [earlier > before, all.length - earlier > from];
  return { entries: all.slice(hasEarlier ? 1 : 0, hasLater ? -1 : undefined), hasEarlier, hasLater };
}

/**
 * Notes where the messages on screen stand, and returns what puts them back there after a redraw.
 * @param {Entry[]} shown
 */
export function holdStill(shown) {
  /** @param {number} row */
  const top = (row) => document.getElementById(`m${row}`)?.getBoundingClientRect().top;
  const stood = shown.slice(Math.max(0, topmost(shown))).map(({ row }) => ({ row, was: top(row) ?? 0 }));
  return () => {
    const still = stood.find(({ row }) => top(row) !== undefined);
    if (still) scroller.scrollTop += (top(still.row) ?? 0) - still.was;
  };
}
