// What comes before the mail: joining, restoring, being linked and unlocking.

import { fromCore } from "../core-words.js";
import { attempt, find, submitsOnce } from "../dom.js";
import { t } from "../language.js";
import { DAMAGED, MAY_BE_FULL } from "./damage.js";
import { askToKeep, keepApp } from "./keeping.js";
import { awaitGrant } from "./linking.js";
import * as owner from "./owner.js";
import { showPhrase } from "./phrase.js";

/** @typedef {{has_passphrase: boolean, is_phrase_written: boolean}} Account */

const SCREENS = ["opening", "joining", "restoring", "linking", "unlocking"];
const WIPE_TRIES = 100;
const WIPE_GAP_MILLISECONDS = 100;
/** Marks a tab that reloads because another has locked or joined. */
const FOLLOWS = "follows";
const UNFIT = t(
  "This browser cannot keep Swarmpost’s mail. Open the link over HTTPS in a recent Chrome, Firefox or Safari, and not in a private window or inside another app.",
);
/** How Firefox and Safari refuse a private window its files. */
const REFUSALS = ["SecurityError", "UnknownError"];

const invites = [find("textarea", "join-invite"), find("textarea", "restore-invite")];
const tabs = new BroadcastChannel("account");

let isClosing = false;
/** Whether a store that was open has proved to be damaged. What the tabs show of it must go with it. */
let isMending = false;
/** @type {() => void} */
let enter;
/** Settles once the store is open. */
export const entered = new Promise((resolve) => (enter = () => resolve(null)));

/** @param {string} [screen] None once the store is open. */
function show(screen) {
  document.body.classList.toggle("outside", !!screen);
  find("div", "entrance").hidden = !screen;
  for (const id of SCREENS) find("form", id).hidden = id !== screen;
  find("p", "opening-away").textContent = "";
}

/** A link has its invite after the "#", which no browser sends to a host. It leaves the address bar at once. */
export function takeInvite() {
  const text = location.hash.slice(1);
  if (!/^swarmpost-/i.test(text)) return undefined;
  history.replaceState(null, "", location.pathname);
  return text;
}

/** @param {Uint8Array} ticket */
async function open(ticket) {
  if (isMending) return lock();
  await owner.open(ticket);
  document.querySelectorAll("#entrance form").forEach((form) => /** @type {HTMLFormElement} */ (form).reset());
  find("div", "damage-notice").hidden = true;
  show();
  enter();
  if ((await owner.call("account")).is_phrase_written) return;
  find("div", "phrase-notice").hidden = false;
  // The words are English, and a registrar can replace the address of staff who have lost them.
  const { enrolment } = await owner.call("call", { name: "GetStanding", with: {} });
  if (!["waiting", "enrolled"].includes(enrolment.state)) await showPhrase();
}

/**
 * @param {string} id
 * @param {() => Promise<Uint8Array>} getTicket
 */
function opens(id, getTicket) {
  submitsOnce(find("form", id), () =>
    getTicket()
      .then(open)
      .catch((error) => (error.message === DAMAGED ? showFailure(error) : Promise.reject(error))),
  );
}

/**
 * @param {object} founding
 * @param {string} [passphrase]
 */
async function found(founding, passphrase) {
  if (isMending) {
    tabs.postMessage("close");
    await owner.close();
    owner.takeTurn();
  }
  const ticket = await owner.call("found", founding, passphrase || undefined);
  askToKeep();
  tabs.postMessage("joined");
  return ticket;
}

async function begin() {
  if (!navigator.locks || !navigator.storage?.getDirectory) throw new Error(UNFIT);
  await navigator.storage.getDirectory().catch(({ name }) => {
    throw new Error(REFUSALS.includes(name) ? UNFIT : `${t("This browser cannot open its files now.")} ${MAY_BE_FULL}`);
  });
  // A tab that nobody has asked for must not take the mail from the one that is in use.
  const isUnasked = document.hidden || sessionStorage.getItem(FOLLOWS);
  sessionStorage.removeItem(FOLLOWS);
  if (isUnasked) owner.awaitTurn();
  else owner.takeTurn();
  /** @type {Account | null} */
  const account = await owner.call("account");
  keepApp();
  find("p", "restore-note").hidden = !account;
  invites[1].required = !account;
  if (!account) return show("joining");
  if (account.has_passphrase) return show("unlocking");
  await open(await owner.call("unlock"));
}

/** Forgets the key in every tab. */
export function lock() {
  tabs.postMessage("lock");
  return leave();
}

/** Removes the key and the store, once every tab has let them go. */
export async function wipe() {
  tabs.postMessage("close");
  await close();
  indexedDB.deleteDatabase("courier");
  const root = await navigator.storage.getDirectory();
  for (let tries = 1; ; tries++) {
    const error = await root.removeEntry("home", { recursive: true }).catch((error) => error);
    if (!error || error.name === "NotFoundError") return lock();
    if (tries === WIPE_TRIES)
      return showFailure(t("This device is not wiped. Close Swarmpost’s other tabs, and try again."));
    await new Promise((resolve) => setTimeout(resolve, WIPE_GAP_MILLISECONDS));
  }
}

function close() {
  isClosing = true;
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  show("opening");
  return owner.close();
}

async function leave() {
  await close();
  // What was shown is still in this page's memory.
  window.onbeforeunload = null;
  location.reload();
}

/** @param {unknown} error */
function showFailure(error) {
  const text = error instanceof Error ? error.message : String(error);
  find("p", "opening-text").textContent = /disk I\/O|disk is full/.test(text)
    ? `${fromCore(text)}. ${MAY_BE_FULL}`
    : fromCore(text);
  find("progress", "opening-progress").hidden = true;
  find("button", "opening-retry").hidden = false;
  find("button", "opening-restore").hidden = text !== DAMAGED;
  show("opening");
}

const start = () => begin().catch(showFailure);

tabs.onmessage = (/** @type {MessageEvent} */ { data }) => {
  if (data === "close") return close();
  if (data !== "lock" && !document.body.classList.contains("outside")) return;
  leave();
  sessionStorage.setItem(FOLLOWS, "yes");
};

addEventListener("turn", () => {
  const isHeldUp = owner.isAway() && !isClosing && !find("form", "opening").hidden;
  find("p", "opening-away").textContent = isHeldUp ? `${owner.AWAY}.` : "";
});

opens("joining", () => found({ name: "Join", with: { invite: invites[0].value } }));
opens("restoring", () =>
  found(
    { name: "Restore", with: { invite: invites[1].value, phrase: find("textarea", "restore-phrase").value } },
    find("input", "restore-passphrase").value,
  ),
);
opens("unlocking", () => owner.call("unlock", find("input", "passphrase").value));
for (const id of ["to-restore", "forgot", "opening-restore"]) {
  find("button", id).onclick = () => {
    invites[1].value ||= invites[0].value;
    show("restoring");
  };
}
find("button", "to-link").onclick = attempt(async () => {
  const invite = invites[0].value;
  if (!invite.trim()) throw new Error(t("Paste the invite first. Your other device copies it under Me, Devices."));
  const grant = await awaitGrant(invite, () => show("linking"));
  if (grant) await open(await found({ name: "Link", with: { invite, grant } }));
});
find("button", "mend").onclick = async () => {
  isMending = true;
  find("p", "restore-note").hidden = false;
  show("restoring");
  const known = await owner.call("call", { name: "GetInvite", with: {} }).catch(() => "");
  invites[1].value ||= known;
};
find("button", "from-link").onclick = leave;
// A restore that is under way opens the store itself, which must not be open twice.
find("button", "from-restore").onclick = () => find("form", "restoring").ariaBusy || (isMending ? lock() : start());
find("button", "opening-retry").onclick = () => location.reload();

/** The invite of the link that opened the app, if any. */
export let invite = takeInvite();

function showInvite() {
  for (const field of invites) field.value = invite ?? "";
  // It is a thousand characters that nobody need read.
  find("label", "join-invite-label").hidden = !!invite;
  find("p", "join-invited").hidden = !invite;
}

// The page loads again in the new language, and takes the invite as from a link.
addEventListener("language", () => {
  if (invite && !find("form", "joining").hidden) history.replaceState(null, "", `#${invite}`);
});
addEventListener("popstate", () => {
  const another = takeInvite();
  if (!another) return;
  invite = another;
  showInvite();
  dispatchEvent(new Event("invited"));
});
// One from a link that was cut short can be mended by hand.
find("form", "joining").addEventListener("submit", () => (find("label", "join-invite-label").hidden = false));

showInvite();
show("opening");
start();
