// Linking other devices, signing them out, and saying when this one is shut out.

import { call } from "./api.js";
import { showBackups } from "./backups.js";
import { ask, attempt, find, make, showAll, submitsOnce } from "./dom.js";

const SHUT_OUT = {
  signed_in: "",
  signed_out: "Another device has signed this one out. Your recovery phrase signs that one out instead: see Me.",
  revoked: "Your organisation has revoked this address. The mail on this device stays.",
};

const form = find("form", "sign-out-form");
const outcome = find("p", "sign-out-state");
const [dialog, linkForm] = [find("dialog", "devices"), find("form", "link-form")];
let [isAsked, isLinkAsked] = [false, false];

/** @param {import("./api.js").State} state */
export function showDevices({ standing: { access, enrolment, lock_open, awaits_upgrade, holds_phrase } }) {
  const rebuff = enrolment.state === "rebuffed" ? `You are not enrolled: ${enrolment.reason}.` : "";
  find("span", "shut-out").textContent = (lock_open ? "" : SHUT_OUT[access]) || rebuff;
  find("p", "holds-phrase").hidden = !holds_phrase;
  showBackups(holds_phrase);
  if (dialog.open) attempt(showOthers)();
  if (!isAsked) return;
  const wait = awaits_upgrade ? "Waiting for the operator to upgrade every node…" : "Waiting for the network…";
  outcome.textContent = lock_open ? wait : SHUT_OUT[access] || "Your other devices are signed out.";
}

async function showOthers() {
  /** @type {[{id: string, added_at: number | null, seen_at: number}[], boolean, import("./api.js").State["standing"]]} */
  const [others, isLinking, { access }] = await Promise.all([
    call("ListDevices"),
    call("IsLinking"),
    call("GetStanding"),
  ]);
  const day = (/** @type {number} */ time) => new Date(time).toLocaleDateString();
  const lines = others.map(
    ({ added_at, seen_at }) =>
      `${added_at ? `Added on ${day(added_at)}` : "Your first device"}, in use as of ${day(seen_at)}`,
  );
  showAll(find("ul", "device-list"), lines.length ? lines : ["None is in use."], (line) => make("li", {}, line));
  const outcome = isLinkAsked ? SHUT_OUT[access] || "That device is linked." : "";
  find("p", "link-state").textContent = isLinking ? "Linking, as soon as the network allows…" : outcome;
}

find("button", "show-devices").onclick = attempt(async () => {
  isLinkAsked = false;
  await showOthers();
  dialog.showModal();
  await call("ReadList");
});
find("button", "copy-network-invite").onclick = attempt(async () =>
  navigator.clipboard.writeText(await call("GetInvite")),
);

submitsOnce(linkForm, async () => {
  const question = "Is that device yours, and in front of you? Whoever has it will read your mail and write as you.";
  if (!(await ask(question, "Link"))) return;
  await call("LinkDevice", { code: find("textarea", "device-code").value });
  linkForm.reset();
  isLinkAsked = true;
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
