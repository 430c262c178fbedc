// What this device still has to do for its groups, and the changes that wait for the worker's answer.

import { call, changeGroup } from "./api.js";
import { fromCore } from "./core-words.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { because, isolated } from "./format.js";
import { t } from "./language.js";

/** @import { Conversation, Owed, State } from "./api.js" */

/** @type {string | undefined} */
let openKey;
/** Counts loads, so that a slow one cannot replace a later one. */
let loads = 0;
/** @type {Set<number>} The urgent posts that the worker has been asked about. */
const offered = new Set();

/**
 * @param {State} state
 * @param {Conversation | undefined} open
 */
export async function showOwed({ progress, conversations }, open) {
  openKey = open?.key;
  find("button", "show-owed").hidden = progress.owed + progress.held === 0;
  const questions = open?.group?.questions.map(fromCore) ?? [];
  find("div", "held").hidden = questions.length === 0;
  // Only an admin can make a change. One who has asked to leave still is one.
  find("button", "confirm-held").hidden = !open?.group?.you_are_admin && open?.group?.state !== "left";
  showAll(find("span", "held-text"), questions, (text) => make("p", {}, `${text[0].toUpperCase()}${text.slice(1)}.`));
  showLoss(open);
  conversations.forEach(offerToGoOn);
  await listOwed();
}

/** @param {Conversation | undefined} open */
function showLoss(open) {
  const isAsked = !!open?.group?.asks_your_word;
  // Joining a request only takes it up, and has its own button.
  const isWaiting =
    !!open?.group?.awaits_admins && !open.request && (open.group.may_post || open.group.state === "left");
  find("div", "after-loss").hidden = !isAsked && !isWaiting;
  find("button", "vouch").hidden = !isAsked;
  find("button", "go-on").hidden = isAsked;
  find("span", "after-loss-text").textContent = isAsked
    ? t("The network has lost data, which may have let a removed person back in. Posts here wait for your word.")
    : t("Somebody who is out may still have the key, so your posts here wait.");
}

/**
 * An urgent post may be a call for help, so its author is asked at once, whichever conversation is open.
 * @param {Conversation} conversation
 */
function offerToGoOn({ key, name, request, group }) {
  const row = group?.urgent_waits;
  if (!row || request || offered.has(row) || find("dialog", "question").open) return;
  offered.add(row);
  const question = t(
    "Your urgent post to {group} has not gone, since somebody who has left or been revoked might read it. Send it anyway, with the others that wait there?",
    { group: isolated(name ?? "") },
  );
  attempt(async () => (await ask(question, t("Send anyway"))) && changeGroup(key, "Join"))();
}

/** A large group's list is slow to make, so it is fetched only for a dialog that shows it. */
export async function listOwed() {
  if (!find("dialog", "owed").open && !find("dialog", "details").open) return;
  const thisLoad = ++loads;
  /** @type {Owed[]} */
  const all = await call("ListOwed", { group: null });
  if (thisLoad !== loads) return;
  /** @param {Owed} one */
  const words = ({ held, text }) => because(held ? t("For your answer") : t("Waiting"), fromCore(text));
  const lines = all.map((one) => (one.group ? `${isolated(one.group)} · ${words(one)}` : words(one)));
  /** @param {string} line */
  const draw = (line) => make("li", {}, line);
  showAll(find("ul", "owed-list"), lines.length ? lines : [t("Nothing waits.")], draw);
  showAll(find("ul", "group-owed"), all.filter(({ key }) => key === openKey).map(words), draw);
}

find("button", "confirm-held").onclick = attempt(() => changeGroup(openKey, "Confirm"));
find("button", "cancel-held").onclick = attempt(async () => {
  const key = openKey;
  const question = t(
    "Give up what is held? Posts that wait behind a removal then go, to that person too. Those from before you were added again are cancelled.",
  );
  if (await ask(question, t("Give up"))) await changeGroup(key, "Cancel");
});
find("button", "vouch").onclick = attempt(async () => {
  const key = openKey;
  const question = t(
    "Has each of your devices that changed this group connected since the loss, and is nobody whom you removed among its members?",
  );
  if (await ask(question, t("Vouch"))) await changeGroup(key, "Vouch");
});
find("button", "go-on").onclick = attempt(async () => {
  const key = openKey;
  const question = t(
    "Send without waiting? Your posts then go to all who are listed as members, even one who was removed.",
  );
  if (await ask(question, t("Send anyway"))) await changeGroup(key, "Join");
});
