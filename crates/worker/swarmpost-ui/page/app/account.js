// The web app's part of "Me": the phrase, the lock and the invite.

import { call } from "../api.js";
import { ask, attempt, find } from "../dom.js";
import { entered, invite, lock } from "./entrance.js";
import * as owner from "./owner.js";
import { showPhrase } from "./phrase.js";

const [chosen, again] = [find("input", "new-passphrase"), find("input", "new-passphrase-again")];

/** @param {import("../api.js").State} state */
export function showAccount({ needs_invite, standing }) {
  find("button", "show-phrase").hidden = !standing.holds_phrase;
  find("div", "invite-notice").hidden = !needs_invite;
}

async function showLock() {
  const { has_passphrase } = await owner.call("account");
  find("button", "lock").hidden = find("button", "remove-passphrase").hidden = !has_passphrase;
  find("button", "choose-passphrase").textContent = has_passphrase ? "Change passphrase" : "Set a passphrase";
}

/** @param {string} [passphrase] */
async function setPassphrase(passphrase) {
  await owner.callWithKey("setPassphrase", passphrase);
  await showLock();
  find("dialog", "locking").close();
}

/** A link that is opened after joining may bring a newer invite. */
async function offerInvite() {
  await entered;
  if (!invite || invite.toLowerCase() === (await call("GetInvite"))) return;
  if (await ask("Use this link’s invite from now on? Your address and your mail stay.", "Use it")) {
    await call("SetInvite", { invite });
  }
}

find("form", "passphrase-form").onsubmit = attempt(async () => {
  if (chosen.value !== again.value) throw new Error("The two passphrases differ.");
  await setPassphrase(chosen.value);
});
find("dialog", "locking").onclose = () => find("form", "passphrase-form").reset();
find("button", "remove-passphrase").onclick = attempt(async () => {
  if (await ask("Remove the passphrase? Whoever holds this device can then read your mail.", "Remove")) {
    await setPassphrase();
  }
});
find("form", "invite-form").onsubmit = attempt(async () => {
  await call("SetInvite", { invite: find("textarea", "new-invite").value });
  find("dialog", "inviting").close();
});
find("button", "lock").onclick = attempt(lock);
find("button", "show-phrase").onclick = attempt(showPhrase);

find("dialog", "me").lastElementChild?.before(find("div", "account"));
entered.then(attempt(showLock)).then(() => attempt(offerInvite)());
addEventListener("invited", attempt(offerInvite));
