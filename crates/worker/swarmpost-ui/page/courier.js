// The ways into mail by courier. Few ever need it, so its dialog's code runs only once it is asked for.

import { attempt, find } from "./dom.js";
import { time } from "./format.js";
import { t } from "./language.js";

/**
 * @typedef {object} Delay How far behind a device is that has had no link since it last used a courier.
 * @property {number | null} complete_to
 * @property {number | null} unconfirmed_since
 * @property {number} needs_link How many posts no file will take.
 */

const offer = find("button", "offer-courier");

/** @type {import("./api.js").State | undefined} */
let latest;
/** @type {typeof import("./courier-dialog.js") | undefined} */
let dialog;

/** @param {Delay} delay */
export const completeness = ({ complete_to }) =>
  complete_to
    ? t("Your mail is complete up to {time}.", { time: time(complete_to) })
    : t("Your mail has yet to be read to its end.");

/** @param {import("./api.js").State} state */
export function showCourier(state) {
  if (!latest) attempt(resume)();
  latest = state;
  offer.hidden = state.online && !dialog?.isDriving();
  find("span", "complete-to").textContent = state.courier && !state.online ? completeness(state.courier) : "";
  dialog?.show(state);
}

async function load() {
  const loaded = (dialog = await import("./courier-dialog.js"));
  if (latest) showCourier(latest);
  return loaded;
}

/** A phone may end the page at any moment of a driver's trip. */
async function resume() {
  const databases = await indexedDB.databases().catch(() => []);
  if (databases.some(({ name }) => name === "courier")) await (await load()).resume();
}

offer.onclick = find("button", "show-courier").onclick = attempt(async () => (await load()).open());
