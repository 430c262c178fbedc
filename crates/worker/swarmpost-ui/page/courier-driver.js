// A driver's side of mail by courier: keeping workers' files, carrying them on a link, and handing out the answers.

import { call } from "./api.js";
import { fromCore } from "./core-words.js";
import { bytesOf, drawFile, picks } from "./courier-files.js";
import * as store from "./courier-store.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { because, size } from "./format.js";
import { t } from "./language.js";
import { save } from "./save.js";

/** @import { TripFile } from "./courier-store.js" */

const LOOK_MILLISECONDS = 100;
/** Chromium drops downloads that start much faster. */
const SAVE_MILLISECONDS = 300;
/** An answer begins with the packed file's name, which needs no link. */
const HEADING_BYTES_MAX = 100;
/** What a core says that has started again, as when the phone has frozen the page. */
const FORGOTTEN = /no longer being carried/;

/** @type {TripFile[]} */
let files = [];
let [isBusy, isCarrying, isOnline] = [false, false, false];
/** @type {{done_bytes: number, total_bytes: number} | undefined} */
let progress;

const pause = (/** @type {number} */ milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
const newTrip = () => crypto.getRandomValues(new Uint32Array(1))[0];
const isWhole = (/** @type {TripFile} */ file) => file.state === "carried" && file.unanswered === 0;
const hasAnswer = (/** @type {TripFile} */ file) => file.bytes > HEADING_BYTES_MAX;
const answered = () => files.filter(hasAnswer);

export const isDriving = () => files.length > 0;

/** @param {boolean} [online] */
export function showTrip(online = isOnline) {
  isOnline = online;
  find("button", "add-packed").hidden = isBusy;
  find("button", "stop-carrying").hidden = !isCarrying;
  find("button", "carry").hidden = isBusy || files.every(isWhole);
  find("button", "save-carried").hidden = isBusy || answered().length === 0;
  find("button", "forget-trip").hidden = isBusy || files.length === 0;
  const bar = find("progress", "carry-progress");
  bar.hidden = !isCarrying;
  bar.value = progress?.total_bytes ? progress.done_bytes / progress.total_bytes : 0;
  find("p", "carry-state").textContent = summary();
  const rows = files.map((file) => ({
    name: file.name,
    about: describe(file),
    canSave: !isCarrying && hasAnswer(file),
  }));
  showAll(find("ul", "trip-files"), rows, ({ name, about, canSave }) =>
    drawFile(name, make("small", {}, about), canSave ? () => store.answer(name) : undefined),
  );
}

function summary() {
  if (isCarrying && !isOnline) return t("Waiting for a link. It goes on by itself, so leave this page open.");
  if (isCarrying) {
    const [done, total] = [size(progress?.done_bytes ?? 0), size(progress?.total_bytes ?? 0)];
    return t("{done} of {total}. Leave this page open.", { done, total });
  }
  if (files.length === 0 || files.some((file) => file.state !== "carried")) return "";
  return files.every(isWhole)
    ? t("All are carried. Save the answers, and give each worker the one with the name of their file.")
    : t("Some requests got no answer. You can carry them again. Take all the answers back even so.");
}

/** @param {TripFile} file */
function describe(file) {
  if (!hasAnswer(file)) return t("Not carried yet");
  return because(isWhole(file) ? t("Carried") : t("Carried in part"), size(file.bytes));
}

/**
 * One tab at a time changes the files, and the core carries one trip at a time.
 * @param {() => Promise<void>} work
 */
async function alone(work) {
  await navigator.locks.request("courier", { ifAvailable: true }, async (lock) => {
    if (!lock) throw new Error(t("These files are in use in another tab."));
    isBusy = true;
    try {
      files = await store.list();
      showTrip();
      await work();
    } finally {
      [isBusy, isCarrying] = [false, false];
      showTrip();
    }
  });
}

/** @param {File} picked */
async function add(picked) {
  const [{ name }, packed] = [picked, await bytesOf(picked)];
  // Loading a file checks it, and sends nothing.
  await call("CourierLoad", { trip: newTrip(), file: packed, carried: new Uint8Array() });
  const earlier = await store.packed(name);
  if (earlier?.length === packed.length && earlier.every((byte, place) => byte === packed[place])) return;
  if (earlier) throw new Error(t("another file here has that name; rename this one"));
  await store.add({ name, state: "waiting", bytes: 0, unanswered: 0 }, packed);
  files = await store.list();
}

picks(find("button", "add-packed"), find("input", "packed-files"), (picked) =>
  alone(async () => {
    const leftOut = find("div", "left-out");
    leftOut.replaceChildren();
    for (const file of picked) {
      // One worker's bad file must not cost the others their trip.
      await add(file).catch((error) => leftOut.append(make("p", {}, because(file.name, fromCore(error.message)))));
      showTrip();
    }
    await call("CourierStop");
  }),
);

/**
 * Carries `load` on from what the browser has kept of its answers.
 * @param {TripFile[]} load
 * @returns {Promise<number[] | undefined>} How many requests of each were given up, if it came to its end.
 */
async function runTrip(load) {
  const trip = newTrip();
  for (const file of load) {
    const carried = await bytesOf(await store.answer(file.name));
    const kept = await call("CourierLoad", { trip, file: await store.packed(file.name), carried });
    if (kept < carried.length) await store.write(file, 0, carried.slice(0, kept));
  }
  for (let isLast = false; !isLast; await pause(LOOK_MILLISECONDS)) {
    isLast = !isCarrying;
    const { pieces, unanswered, is_done, ...sizes } = await call("CourierCarry", { trip });
    // A core that has started again during the loading has only the later files, in other places.
    if (unanswered.length !== load.length) return;
    for (const { file, bytes } of pieces) await store.write(load[file], load[file].bytes, new Uint8Array(bytes));
    if (is_done) return unanswered;
    progress = sizes;
    showTrip();
  }
}

/** @param {(file: TripFile) => boolean} isWanted */
const carry = (isWanted) =>
  alone(async () => {
    const load = files.filter(isWanted);
    for (const file of load) await store.update(Object.assign(file, { state: "carrying" }));
    [isCarrying, progress] = [true, undefined];
    showTrip();
    // A phone whose screen goes off stops the page.
    const awake = navigator.wakeLock?.request().catch(() => undefined);
    /** @type {number[] | undefined} */
    let unanswered;
    try {
      while (isCarrying && !unanswered) {
        unanswered = await runTrip(load).catch((error) => {
          if (!FORGOTTEN.test(error.message)) throw error;
          return undefined;
        });
      }
    } finally {
      (await awake)?.release();
      await call("CourierStop");
      for (const [place, file] of load.entries()) {
        const outcome = { state: unanswered ? "carried" : "waiting", unanswered: unanswered?.[place] ?? 0 };
        await store.update(Object.assign(file, outcome));
      }
    }
  });

/** Goes on with a trip that the page's end has cut, and says whether there was one. */
export async function resumeTrip() {
  files = await store.list();
  find("details", "driver").open ||= files.some((file) => !isWhole(file));
  find("button", "offer-courier").hidden &&= !isDriving();
  showTrip();
  const isCut = (/** @type {TripFile} */ file) => file.state === "carrying";
  const { held = [] } = await navigator.locks.query();
  if (!files.some(isCut) || held.some(({ name }) => name === "courier")) return false;
  attempt(() => carry(isCut))();
  return true;
}

find("form", "carry-form").onsubmit = attempt(() => isBusy || carry((file) => !isWhole(file)));

find("button", "stop-carrying").onclick = () => {
  isCarrying = false;
  showTrip();
};

find("button", "save-carried").onclick = attempt(async () => {
  for (const { name } of answered()) {
    save(await store.answer(name), name);
    await pause(SAVE_MILLISECONDS);
  }
});

find("button", "forget-trip").onclick = attempt(async () => {
  const question = t("Delete the workers’ files and their answers from this browser? Those that you have saved stay.");
  if (!(await ask(question, t("Delete")))) return;
  await alone(async () => {
    await store.clear();
    files = [];
    find("div", "left-out").replaceChildren();
  });
});
