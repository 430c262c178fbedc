// Keeps the app and its mail in the browser, which may otherwise delete both when the device runs short of room.

import { call } from "../api.js";
import { attempt, find } from "../dom.js";
import { plural, t, wanted } from "../language.js";
import { script } from "./calls.js";

/** The link is left to mail for this long before the codecs are fetched. */
const QUIET_MILLISECONDS = 10_000;
/** Mail that is on its way is no reason for a warning. */
const UNSENT_MILLISECONDS = 3000;

const [notice, installButtons] = [
  find("div", "eviction-notice"),
  ["install", "install-too"].map((id) => find("button", id)),
];

let [isKept, hasCodecs, owesAnswer, isLastCopy] = [false, false, false, false];
/** @type {Record<"quiet" | "unsent", ReturnType<typeof setTimeout> | undefined>} */
const timers = { quiet: undefined, unsent: undefined };

/** @param {boolean} kept */
function noteKept(kept) {
  isKept = kept;
  if (isKept) notice.hidden = true;
  find("p", "kept").textContent = isKept
    ? t("This browser has promised to keep your mail.")
    : t(
        "This browser may delete your mail and key if the device runs out of room. Installing the app makes that less likely.",
      );
}

export async function askToKeep() {
  noteKept(await navigator.storage.persist());
}

/** It is done once the core has come, so that the link carries that only once. */
export async function keepApp() {
  noteKept(await navigator.storage.persisted());
  if (matchMedia("(display-mode: standalone)").matches) askToKeep();
  // Only that catalogue is kept, in this version and in those that follow.
  const address = script(`../service-worker.js${wanted === "en" ? "" : `?language=${wanted}`}`);
  // With no host it fails, and the version that is here goes on.
  await navigator.serviceWorker?.register(address).catch(() => {});
}

async function fetchCodecs() {
  await navigator.serviceWorker.ready;
  hasCodecs = (await fetch(new URL("wasm/codecs_bg.wasm", import.meta.url), { method: "HEAD" })).ok;
}

/**
 * Does `work` once something has held for a while.
 * @param {keyof timers} name
 * @param {boolean} holds
 * @param {number} milliseconds
 * @param {() => unknown} work
 */
function after(name, holds, milliseconds, work) {
  if (!holds) clearTimeout(timers[name]);
  timers[name] = holds ? (timers[name] ?? setTimeout(work, milliseconds)) : undefined;
}

/** @param {import("../api.js").State} state */
export function showKeeping({ online, progress, roll_calls, isCleared = false }) {
  isLastCopy = isCleared;
  owesAnswer = online && roll_calls.some(({ answer }) => answer?.state === "waiting" || answer?.state === "queued");
  const unsent = progress.queued - progress.owed + progress.unknown + progress.refused;
  find("span", "eviction-text").textContent = plural(
    unsent,
    "{count} unsent message could be lost if this device runs out of room.",
    "{count} unsent messages could be lost if this device runs out of room.",
  );
  if (unsent === 0) notice.hidden = true;
  after("unsent", unsent > 0, UNSENT_MILLISECONDS, () => (notice.hidden = isKept || isLastCopy));
  if (isCleared) [notice.hidden, find("div", "phrase-notice").hidden] = [true, false];

  // So that photos work later, with no host.
  const isQuiet = online && !hasCodecs && !progress.low_data && progress.fetch_bytes_left + unsent === 0;
  after("quiet", isQuiet, QUIET_MILLISECONDS, () => fetchCodecs().catch(() => (timers.quiet = undefined)));
}

// The core ends with the tab. So an answer leaves now, while the browser asks whether to close it.
addEventListener("beforeunload", (event) => {
  // A lock or a wipe has taken the page's own handler away, and must not wait.
  if (!(owesAnswer || isLastCopy) || !window.onbeforeunload) return;
  call("SendReplies", { unless_staying: false }).catch(() => {});
  event.preventDefault();
});

addEventListener("beforeinstallprompt", (event) => {
  event.preventDefault();
  for (const button of installButtons) {
    button.hidden = false;
    button.onclick = attempt(() => /** @type {Event & {prompt(): Promise<void>}} */ (event).prompt());
  }
});
addEventListener("appinstalled", () => {
  installButtons.forEach((button) => (button.hidden = true));
  askToKeep();
});
