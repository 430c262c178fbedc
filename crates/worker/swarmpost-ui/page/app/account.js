// The web app's part of "Me": the phrase, the lock and the invite.

import { call } from "../api.js";
import { fromCore } from "../core-words.js";
import { ask, attempt, find, submitsOnce } from "../dom.js";
import { t } from "../language.js";
import { entered, invite, lock } from "./entrance.js";
import * as owner from "./owner.js";
import { showPhrase } from "./phrase.js";
import { serveRtc } from "./wasm/rtc.js";

const [chosen, again] = [find("input", "new-passphrase"), find("input", "new-passphrase-again")];

/** @param {import("../api.js").State} state */
export function showAccount({ needs_invite, needs_update, standing }) {
  find("button", "show-phrase").hidden = !standing.holds_phrase;
  find("div", "invite-notice").hidden = !needs_invite;
  find("div", "outdated-notice").hidden = !needs_update;
}

async function showLock() {
  const { has_passphrase } = await owner.call("account");
  find("button", "lock").hidden = find("button", "remove-passphrase").hidden = !has_passphrase;
  find("button", "choose-passphrase").textContent = has_passphrase ? t("Change passphrase") : t("Set a passphrase");
}

/** @param {string} [passphrase] */
async function setPassphrase(passphrase) {
  await owner.callWithKey("setPassphrase", passphrase);
  await showLock();
  find("dialog", "locking").close();
}

/**
 * An old link must not replace an invite that works.
 * @param {string} invite
 */
async function useInvite(invite) {
  const { port1, port2 } = new MessageChannel();
  const hangUp = serveRtc(port1);
  try {
    await owner.call("account");
    await owner.callNow("tryInvite", invite, port2);
  } catch (error) {
    const reason = fromCore(Object(error).message);
    throw new Error(t("Your invite stays, since that one does not work: {reason}", { reason }), { cause: error });
  } finally {
    hangUp();
  }
  await call("SetInvite", { invite });
}

/** A link that is opened after joining may bring a newer invite. */
async function offerInvite() {
  await entered;
  if (!invite || invite.toLowerCase() === (await call("GetInvite"))) return;
  if (await ask(t("Use this link’s invite from now on? Your address and your mail stay."), t("Use it"))) {
    await useInvite(invite);
  }
}

find("form", "passphrase-form").onsubmit = attempt(async () => {
  if (chosen.value !== again.value) throw new Error(t("The two passphrases differ."));
  await setPassphrase(chosen.value);
});
find("dialog", "locking").onclose = () => find("form", "passphrase-form").reset();
find("button", "remove-passphrase").onclick = attempt(async () => {
  if (await ask(t("Remove the passphrase? Whoever holds this device can then read your mail."), t("Remove"))) {
    await setPassphrase();
  }
});
submitsOnce(find("form", "invite-form"), async () => {
  await useInvite(find("textarea", "new-invite").value);
  find("dialog", "inviting").close();
});
find("button", "lock").onclick = attempt(lock);
find("button", "show-phrase").onclick = attempt(showPhrase);

find("dialog", "me").lastElementChild?.before(find("div", "account"));
entered.then(attempt(showLock)).then(() => attempt(offerInvite)());
addEventListener("invited", attempt(offerInvite));
