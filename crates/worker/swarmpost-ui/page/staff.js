// Colleagues, and all that a registrar does.

import { call, keyText } from "./api.js";
import { fromCore } from "./core-words.js";
import { ask, attempt, copies, find, make, showAll } from "./dom.js";
import { because, isolated } from "./format.js";
import { t } from "./language.js";
import { go } from "./navigation.js";

/**
 * @typedef {object} Colleague
 * @property {string} id
 * @property {string} called
 * @property {string} office
 * @property {string | null} address
 * @property {"invited" | "enrolled" | "revoked" | "revoking" | "reinstating" | "replacing"} state
 * @property {boolean} queued Whether a change to the row is not yet in force.
 * @property {string[]} missing_from The teams whose groups lack them.
 * @property {string[] | null} teams
 * @property {boolean} contested
 *
 * @typedef {{change: "added" | "changed" | "revoked" | "still_revoked", id: string, name: string, details: string[]}} Difference
 */

/** More are found by searching. */
const PEOPLE_SHOWN = 50;
/** How xlsx and ods start, and how xls does. */
const WORKBOOKS = ["PK\x03\x04", "\xd0\xcf\x11\xe0"];
const CHECK_MS = 30_000;
const SHEET_BYTES_MAX = 32 * 1024 * 1024;
/** Those who are shut out come first, so that a long list hides none. */
const CHANGES = { revoked: t("revoked"), still_revoked: t("still revoked"), changed: t("changed"), added: t("added") };
const STANDINGS = {
  none: t("You are in no organisation. To be one’s registrar, import its spreadsheet here."),
  registrar: t("You are the registrar."),
  waiting: t("The registrar has yet to answer your request to enrol."),
  rebuffed: t("You are not enrolled"),
  enrolled: "",
  revoked: t("Your organisation has revoked this address."),
};

const NOBODY = find("p", "nobody").textContent;
const WAITING = t("Waiting for your coordinator to let you in. Your teams appear here once they have connected.");

const STATES = {
  enrolled: "",
  invited: t("invited"),
  revoked: t("revoked"),
  revoking: t("revocation not yet in force"),
  reinstating: t("reinstatement not yet in force"),
  replacing: t("replacement not yet in force"),
};

const dialog = find("dialog", "staff");
const search = find("input", "staff-search");
const sheet = find("input", "staff-sheet");
let isRegistrar = false;

/** @param {import("./api.js").State} state */
export async function showStaff({ standing: { enrolment } }) {
  isRegistrar = enrolment.state === "registrar";
  find("p", "nobody").textContent = enrolment.state === "waiting" ? WAITING : NOBODY;
  find("button", "show-staff").hidden = enrolment.state === "none";
  find("p", "staff-standing").textContent = because(STANDINGS[enrolment.state], fromCore(enrolment.reason ?? ""));
  find("button", "write-registrar").hidden = enrolment.state !== "enrolled";
  find("label", "staff-import").hidden = !isRegistrar && enrolment.state !== "none";
  if (dialog.open) await list();
}

async function list() {
  const wanted = search.value;
  /** @type {Colleague[]} */
  const found = await call("ListStaff", { search: wanted, limit: PEOPLE_SHOWN + 1 });
  if (wanted !== search.value) return;
  find("p", "staff-more").hidden = found.length <= PEOPLE_SHOWN;
  // A first import can be listed before the page knows that it is the registrar's. Its rows must then be drawn again.
  const rows = found.slice(0, PEOPLE_SHOWN).map((colleague) => ({ ...colleague, isRegistrar }));
  showAll(find("ul", "staff-list"), rows, draw);
}

/** @param {Colleague & {isRegistrar: boolean}} row */
function draw({ id, called, office, address, state, queued, teams, missing_from, contested, isRegistrar }) {
  const isOut = state === "revoked" || state === "revoking";
  const places = (teams ?? []).map((team) =>
    missing_from.includes(team) ? t("{team} (not in its group)", { team }) : team,
  );
  const name = isolated(called);
  /** @type {(label: string, work: () => Promise<unknown>) => HTMLElement} */
  const button = (label, work) => make("button", { ariaLabel: `${label}: ${called}`, onclick: attempt(work) }, label);
  const revoke = async () => {
    const question = t("End the mail, groups and name of {name}?", { name });
    if (await ask(question, t("Revoke"))) await call("RevokeStaff", { id });
  };
  const replace = async () => {
    const question = t(
      "Revoke the address of {name} for good? Whoever uses the new invite gets their name and teams.",
      { name },
    );
    if (!(await ask(question, t("Replace")))) return;
    await checkStaff();
    await call("ReplaceStaff", { id });
    await showInvite(id);
  };
  return make(
    "li",
    {},
    make("bdi", {}, called),
    state !== "enrolled" && make("span", { className: "tag warning" }, STATES[state]),
    queued &&
      ["invited", "enrolled"].includes(state) &&
      make("span", { className: "tag warning" }, t("change not yet in force")),
    contested && make("span", { className: "tag warning" }, t("a second device has tried this invite")),
    make("p", { dir: "auto" }, [id, office, ...places].filter(Boolean).join(" · ")),
    make(
      "menu",
      {},
      state === "enrolled" && button(t("Write"), () => writeTo(address)),
      isRegistrar && !address && !isOut && button(t("Invite"), () => showInvite(id)),
      isRegistrar && !isOut && button(t("Revoke"), revoke),
      isRegistrar && isOut && button(t("Reinstate"), () => checkStaff().then(() => call("ReinstateStaff", { id }))),
      isRegistrar && button(t("Replace"), replace),
    ),
  );
}

/** @param {string | null} person */
async function writeTo(person) {
  const key = keyText(await call("OpenConversation", { person }));
  document.querySelectorAll("dialog").forEach((open) => open.close());
  go(key);
}

/** @param {string} id */
async function showInvite(id) {
  const [{ name, invite }] = await call("GetStaffInvites", { ids: [id] });
  find("h2", "invite-title").textContent = t("The invite for {name}", { name: isolated(name) });
  find("code", "invite-text").textContent = invite;
  find("dialog", "invite").showModal();
}

/** @param {File} file */
async function read(file) {
  if (file.size > SHEET_BYTES_MAX) throw new Error(t("The file is longer than 32 MiB."));
  const start = String.fromCharCode(...new Uint8Array(await file.slice(0, 4).arrayBuffer()));
  if (WORKBOOKS.includes(start)) throw new Error(t("That is a workbook. Open it, and save its sheet as “CSV UTF-8”."));
  // This goes by a byte order mark, and the core refuses a name that has lost a letter.
  const reader = new FileReader();
  await new Promise((resolve, reject) => Object.assign(reader, { onload: resolve, onerror: reject }).readAsText(file));
  return String(reader.result);
}

/** This home may be an old copy, and would then miss leavers. */
async function checkStaff() {
  await call("CheckStaff", {});
  const end = performance.now() + CHECK_MS;
  const notice = find("p", "staff-checking");
  try {
    while (!(await call("IsStaffChecked", {}))) {
      notice.hidden = false;
      if (performance.now() > end) throw new Error(t("This change needs the network, which has not answered."));
      await new Promise((resolve) => setTimeout(resolve, 200));
    }
  } finally {
    notice.hidden = true;
  }
}

sheet.onchange = attempt(async () => {
  const [file] = sheet.files ?? [];
  const text = await read(file).finally(() => (sheet.value = ""));
  await checkStaff();
  /** @type {{differences: Difference[]}} */
  const { differences } = await call("CompareStaff", { sheet: text });
  const kinds = Object.keys(CHANGES).map((kind) => differences.filter(({ change }) => change === kind));
  const [revoked, , changed, added] = kinds.map(({ length }) => length);
  /** @param {Difference} difference */
  const line = ({ change, id, name, details }) =>
    make("li", { dir: "auto" }, `${name} (${id}): ${[CHANGES[change], ...details.map(fromCore)].join("; ")}`);
  find("p", "import-summary").textContent = t("{added} added, {changed} changed and {revoked} revoked.", {
    added,
    changed,
    revoked,
  });
  showAll(find("ul", "import-list"), kinds.flat().slice(0, Math.max(PEOPLE_SHOWN, revoked)), line);
  Object.assign(find("button", "import-agree"), {
    textContent: revoked ? t("Import, and revoke {count}", { count: revoked }) : t("Import"),
    className: revoked ? "danger" : "primary",
    onclick: attempt(async () => {
      await call("ImportStaff", { sheet: text, revoking: revoked });
      find("dialog", "import").close();
    }),
  });
  find("dialog", "import").showModal();
});

search.oninput = attempt(list);
for (const id of ["show-staff", "show-organisation"]) {
  find("button", id).onclick = attempt(() => {
    dialog.showModal();
    return list();
  });
}
find("button", "write-registrar").onclick = attempt(() => writeTo("registrar"));
copies(find("button", "copy-invite"), () => find("code", "invite-text").innerText);
