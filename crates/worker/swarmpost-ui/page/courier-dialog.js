// A worker's side of mail by courier: packing a file, and opening the one that comes back.

import { call } from "./api.js";
import { fromCore } from "./core-words.js";
import { completeness } from "./courier.js";
import { isDriving, resumeTrip, showTrip } from "./courier-driver.js";
import { bytesOf, drawFile, picks } from "./courier-files.js";
import { find, make, showAll, submitsOnce } from "./dom.js";
import { because, size, time } from "./format.js";
import { plural, t } from "./language.js";
import { drawNeed } from "./needs.js";

export { isDriving };

/**
 * @typedef {object} Opened What a file has brought.
 * @property {number} saved
 * @property {number} answers_saved
 * @property {number} received
 * @property {number} unanswered
 * @property {number} files_left How many messages have a file that did not fit.
 * @property {boolean} has_more
 * @property {boolean} is_repeat
 * @property {boolean} is_damaged
 * @property {boolean} is_map_new
 */

const MEBIBYTES = [2, 8, 16, 32, 64];
const MEBIBYTES_DEFAULT = 8;
/** Why a file of the driver's folder may be passed over, if the worker's own is there too. */
const OF_OTHERS = /packed on another device|not been carried yet/;

const dialog = find("dialog", "courier");
const [opened, packed, sizes] = [
  find("div", "courier-opened"),
  find("div", "courier-packed"),
  find("select", "pack-size"),
];

/** @type {import("./api.js").State | undefined} */
let latest;
let hasOpened = false;

const line = (/** @type {string} */ text) => make("p", {}, text);
const warning = (/** @type {string} */ text) => make("p", { className: "warning" }, text);
/** @type {(lines: (HTMLElement | false | 0)[]) => HTMLElement[]} */
const present = (lines) => lines.filter((one) => !!one);

const showPacked = () => find("ul", "packed-file").firstElementChild?.scrollIntoView({ block: "nearest" });

/** @param {import("./api.js").State | undefined} state */
export function show(state) {
  latest = state;
  if (!state) return;
  showAll(find("ul", "courier-needs"), hasOpened ? state.needs : [], drawNeed);
  const { courier } = state;
  const since = courier?.unconfirmed_since;
  const delay = find("p", "courier-delay");
  const before = delay.textContent;
  delay.textContent = [
    courier && completeness(courier),
    since && t("What you have written since {time} is not all saved.", { time: time(since) }),
    courier?.needs_link &&
      t("Some of your posts can go only by a link, since this device must first change their group."),
  ]
    .filter(Boolean)
    .join(" ");
  // Those words come a moment after a packed file, and would push its buttons off a phone's screen.
  if (delay.textContent !== before) showPacked();
  showTrip(state.online);
}

export function open() {
  find("dialog", "me").close();
  dialog.showModal();
}

export async function resume() {
  if (await resumeTrip()) open();
}

sizes.append(
  ...MEBIBYTES.map((mebibytes) =>
    make("option", { value: String(mebibytes), selected: mebibytes === MEBIBYTES_DEFAULT }, size(mebibytes << 20)),
  ),
);

submitsOnce(find("form", "pack-form"), async () => {
  const place = find("ul", "packed-file");
  place.replaceChildren();
  packed.replaceChildren(line(t("Packing…")));
  const { file, messages, answers, left, is_map_old } = await call("CourierPack", {
    mebibytes: Number(sizes.value),
  }).finally(() => packed.replaceChildren());
  const contents = new Blob([new Uint8Array(file)]);
  // The driver sees the name, so it says nothing of its worker.
  const name = `courier-${String(crypto.getRandomValues(new Uint32Array(1))[0] % 1e6).padStart(6, "0")}.txt`;
  const lines = [
    messages && line(plural(messages, "The file sends {count} message.", "The file sends {count} messages.")),
    answers && line(t("The file sends your answer to the roll call.")),
    line(t("It asks for your mail. Give it to the driver, who brings back a file of the same name.")),
    left &&
      warning(
        plural(left, "{count} message must wait for a later file.", "{count} messages must wait for a later file."),
      ),
    is_map_old && warning(t("This device’s map of the network is old, so this trip may bring only a newer one.")),
  ];
  packed.append(...present(lines));
  place.append(drawFile(name, make("small", {}, size(contents.size)), async () => contents));
  showPacked();
});

/** @param {Opened} file */
function account(file) {
  const { saved, answers_saved, received, unanswered, is_repeat, is_damaged, is_map_new } = file;
  const hasMore = file.has_more || file.files_left > 0;
  const came = received
    ? plural(received, "{count} message has come.", "{count} messages have come.")
    : t("The file has brought no new message.");
  return present([
    is_damaged &&
      warning(
        t(
          "That file is damaged or cut short. All that was intact has been taken. Copy it again and open that, or the next trip brings the rest.",
        ),
      ),
    line(is_repeat ? t("That file had been opened already.") : came),
    saved &&
      line(
        plural(
          saved,
          "{count} of your messages is now saved in the network.",
          "{count} of your messages are now saved in the network.",
        ),
      ),
    answers_saved && line(t("Your answer to the roll call is now saved in the network.")),
    hasMore && warning(t("More mail waits than the file had room for. Choose a larger size for the next one.")),
    !is_damaged && unanswered && warning(t("Some answers are missing. Nothing is lost: the next file asks again.")),
    unanswered && is_map_new && line(t("The driver has brought a newer map of the network.")),
  ]);
}

picks(find("button", "open-carried"), find("input", "carried-files"), async (files) => {
  opened.replaceChildren(line(t("Opening…")));
  const [lines, ofOthers] = /** @type {HTMLElement[][]} */ ([[], []]);
  for (const file of files) {
    try {
      lines.push(...account(await call("CourierOpen", { file: await bytesOf(file) })));
      hasOpened = true;
    } catch (error) {
      const why = Object(error).message;
      (OF_OTHERS.test(why) ? ofOthers : lines).push(warning(because(file.name, fromCore(why))));
    }
  }
  if (ofOthers.length > 1)
    ofOthers.splice(0, Infinity, warning(t("None of those files has come back for this device.")));
  opened.replaceChildren(...(lines.length > 0 ? lines : ofOthers));
  show(latest);
});

dialog.onclose = () => {
  hasOpened = false;
  // What is written next is in no file that has been packed.
  [opened, packed, find("ul", "packed-file"), find("ul", "courier-needs")].forEach((part) => part.replaceChildren());
};
