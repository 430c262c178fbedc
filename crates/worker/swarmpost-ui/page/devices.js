// Signing other devices out, and saying when this one is shut out.

import { call } from "./api.js";
import { find, submitsOnce } from "./dom.js";

const SHUT_OUT = {
  signed_in: "",
  signed_out: "Another device has signed this one out. Your recovery phrase signs that one out instead: see Me.",
  revoked: "Your organisation has revoked this address. The mail on this device stays.",
};

const form = find("form", "sign-out-form");
const outcome = find("p", "sign-out-state");
let isAsked = false;

/** @param {import("./api.js").State} state */
export function showDevices({ standing: { access, lock_open, awaits_upgrade, holds_phrase } }) {
  find("span", "shut-out").textContent = lock_open ? "" : SHUT_OUT[access];
  find("p", "holds-phrase").hidden = !holds_phrase;
  if (!isAsked) return;
  const wait = awaits_upgrade ? "Waiting for the operator to upgrade every node…" : "Waiting for the network…";
  outcome.textContent = lock_open ? wait : SHUT_OUT[access] || "Your other devices are signed out.";
}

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
