// The core's words for damage advise a command. In a browser the way out is the phrase.

import { find } from "../dom.js";
import { t } from "../language.js";

export const DAMAGED = t(
  "What this browser keeps has been damaged. Your recovery phrase brings back your contacts and groups, and the mail that has not expired.",
);
export const CLEARED = t(
  "This browser’s data was cleared. Your key and unsent messages will be lost when this tab closes. Keep it open until they have gone, and have your recovery phrase at hand.",
);
export const MAY_BE_FULL = t(
  "This device may be full. Free some room, but do not clear the browser’s data: your key and mail are there.",
);

/**
 * Gives the words to show for the core's, and offers a restore if they tell of damage.
 * @param {string} words
 */
export function noteDamage(words) {
  if (!/(local store|key file) is damaged|invite is damaged too/.test(words)) return words;
  find("div", "damage-notice").hidden = false;
  return DAMAGED;
}
