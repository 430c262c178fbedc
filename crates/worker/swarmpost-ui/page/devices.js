// Linking other devices, signing them out, and saying when this one is shut out.

import { call } from "./api.js";
import { showBackups } from "./backups.js";
import { fromCore } from "./core-words.js";
import { ask, attempt, copies, find, make, showAll, submitsOnce } from "./dom.js";
import { day, listed } from "./format.js";
import { t } from "./language.js";

const SHUT_OUT = {
  signed_in: "",
  signed_out: t("Another device has signed this one out. Your recovery phrase signs that one out instead: see Me."),
  revoked: t("Your organisation has revoked this address. The mail on this device stays."),
};
const STILL_READING = t("Your sign-out has not reached the network yet, so your other devices still read your mail.");
const AWAITED = t("Waiting for that device to sync. If it now shows another code, enter that one.");
const LOOK_MILLISECONDS = 3000;

const form = find("form", "sign-out-form");
const outcome = find("p", "sign-out-state");
const [dialog, linkForm] = [find("dialog", "devices"), find("form", "link-form")];
let [isAsked, isAwaited] = [false, false];
/**
 * The other devices that had joined when a link was asked for, if one has been.
 * @type {string[] | undefined}
 */
let knownBeforeLink;

/** @param {import("./api.js").State} state */
export function showDevices({ standing: { access, enrolment, lock_open, holds_phrase } }) {
  const rebuff =
    enrolment.state === "rebuffed"
      ? t("You are not enrolled: {reason}.", { reason: fromCore(enrolment.reason ?? "") })
      : "";
  find("span", "shut-out").textContent = (lock_open ? "" : SHUT_OUT[access]) || rebuff;
  showBackups(holds_phrase);
  if (dialog.open) attempt(showOthers)();
  if (!isAsked) return;
  outcome.textContent = lock_open
    ? t("Waiting for the network…")
    : SHUT_OUT[access] || t("Your other devices are signed out.");
}

/** @returns {Promise<{id: string, added_at: number | null, seen_at: number, has_joined: boolean}[]>} */
const listOthers = () => call("ListDevices");

async function showOthers() {
  const [others, isLinking, { access, signing_out }] = await Promise.all([
    listOthers(),
    call("IsLinking"),
    /** @type {Promise<import("./api.js").Standing>} */ (call("GetStanding")),
  ]);
  const lines = others.map(({ added_at, seen_at, has_joined }) => {
    const use = has_joined ? t("in use as of {day}", { day: day(seen_at) }) : t("not heard from yet");
    return listed([added_at ? t("Added on {day}", { day: day(added_at) }) : t("Your first device"), use]);
  });
  if (signing_out) lines.unshift(STILL_READING);
  showAll(find("ul", "device-list"), lines.length ? lines : [t("None is in use.")], (line) => make("li", {}, line));
  const isLinked = others.some(({ id, has_joined }) => has_joined && !knownBeforeLink?.includes(id));
  isAwaited = !!knownBeforeLink && !isLinked;
  const outcome = knownBeforeLink ? SHUT_OUT[access] || (isLinked ? t("That device is linked.") : AWAITED) : "";
  find("p", "link-state").textContent = isLinking ? t("Linking, as soon as the network allows…") : outcome;
}

// The new device says on the worker's list that it has the keys.
setInterval(() => dialog.open && isAwaited && attempt(() => call("ReadList"))(), LOOK_MILLISECONDS);

find("button", "show-devices").onclick = attempt(async () => {
  knownBeforeLink = undefined;
  await showOthers();
  dialog.showModal();
  await call("ReadList");
});
copies(find("button", "copy-network-invite"), () => call("GetInvite"));

submitsOnce(linkForm, async () => {
  const question = t("Is that device yours, and in front of you? Whoever has it will read your mail and write as you.");
  if (!(await ask(question, t("Link")))) return;
  const known = (await listOthers()).filter(({ has_joined }) => has_joined).map(({ id }) => id);
  await call("LinkDevice", { code: find("textarea", "device-code").value });
  linkForm.reset();
  knownBeforeLink = known;
  await showOthers();
});

submitsOnce(form, async () => {
  const phrase = find("textarea", "sign-out-phrase").value.trim() || null;
  await call("SignOutOthers", { phrase });
  form.reset();
  isAsked = true;
  showDevices(await call("GetOverview"));
});

find("dialog", "sign-out").onclose = () => {
  form.reset();
  [isAsked, outcome.textContent] = [false, ""];
};
