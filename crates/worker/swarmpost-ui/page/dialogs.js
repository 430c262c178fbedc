// Contacts, groups and one's own address.

import { call, readList, changeGroup, keyText } from "./api.js";
import { ask, attempt, copies, find, make, showAll, submitsOnce } from "./dom.js";
import { isolated, nameOr } from "./format.js";
import { t } from "./language.js";
import { drawMembers, nameMembers } from "./members.js";
import { go } from "./navigation.js";
import { listOwed } from "./owed.js";

/** @import { Conversation, State } from "./api.js" */

/** More colleagues are suggested as the worker types. */
const SUGGESTIONS = 50;

const lowData = find("input", "low-data");
/** @type {{state: State, open: Conversation, isAdmin: boolean}} */
let latest;
let sought = "";

/** Who is in the open conversation, and who could be added. */
async function showPeople() {
  const { state, open, isAdmin } = latest;
  const { key, address, group } = open;
  const called = group ? await nameMembers(group) : [];
  if (key !== latest.open.key) return;
  showAll(find("div", "details-body"), [{ key, address, group, called }], () =>
    group ? drawMembers(state, key, group, isAdmin, called) : make("code", {}, address),
  );
  if (!isAdmin) return;
  /** @type {import("./staff.js").Colleague[]} */
  const staff = await call("ListStaff", { search: sought, limit: SUGGESTIONS });
  const contacts = state.conversations.flatMap((other) => (other.address && other.name ? [other.name] : []));
  const colleagues = staff.filter((one) => one.state === "enrolled").map((one) => one.called);
  showAll(find("datalist", "contacts"), [...new Set([...contacts, ...colleagues])], (value) =>
    make("option", { value }),
  );
}

find("dialog", "details").addEventListener("input", ({ target }) => {
  if (!(target instanceof HTMLInputElement) || !target.list) return;
  sought = target.value;
  attempt(showPeople)();
});

/**
 * @param {State} state
 * @param {Conversation | undefined} open
 */
export function showDialogs(state, open) {
  find("code", "address").textContent = state.address;
  lowData.checked = state.progress.low_data;
  if (!open) return;

  const { key, name, address, blocked, group } = open;
  const isAdmin = !!group?.you_are_admin && group.state === "active";
  const closes = isAdmin && group.leaving === "closes";
  const groupEnding = closes ? t("Close group") : t("Leave group");
  const part = attempt(async () => {
    const title = isolated(nameOr(name, address));
    if (group) {
      const closing = t("Close {name} for everyone? If it proves to have another admin, you only leave.", {
        name: title,
      });
      if (!(await ask(closes ? closing : t("Leave {name}?", { name: title }), groupEnding))) return;
      await changeGroup(key, closes ? "Close" : "Leave");
    } else {
      const question = t("Block {name}? What they send meanwhile is never shown.", { name: title });
      if (!blocked && !(await ask(question, t("Block")))) return;
      await readList();
      await call("SetBlocked", { person: address, blocked: !blocked });
    }
    find("dialog", "details").close();
  });
  find("button", "reject").onclick = part;
  find("button", "accept").onclick = () => {
    openAfresh("new-contact");
    find("textarea", "contact-address").value = open.inviter ?? address ?? "";
  };

  find("h2", "details-title").textContent = nameOr(name, address);
  Object.assign(find("button", "part"), {
    hidden: !!group && (group.state !== "active" || (isAdmin && group.is_registrars)),
    textContent: group ? groupEnding : blocked ? t("Unblock") : t("Block"),
    onclick: part,
  });
  latest = { state, open, isAdmin };
  if (find("dialog", "details").open) attempt(showPeople)();

  const memberForm = find("form", "member-form");
  memberForm.hidden = !isAdmin;
  memberForm.onsubmit = attempt(async () => {
    const input = find("input", "member");
    const member = input.value;
    // At once, so that a second click finds nobody to add.
    memberForm.reset();
    await changeGroup(key, { Add: [member] }).catch((error) => {
      input.value ||= member;
      throw error;
    });
  });
  const renameForm = find("form", "rename-form");
  renameForm.hidden = !isAdmin;
  submitsOnce(renameForm, async () => {
    await changeGroup(key, { Rename: find("input", "new-name").value });
    renameForm.reset();
  });

  const namingForm = find("form", "naming-form");
  namingForm.hidden = !!group;
  find("button", "name-person").textContent = name ? t("Rename contact") : t("Add to contacts");
  submitsOnce(namingForm, async () => {
    await call("AddContact", { name: find("input", "person-name").value, person: address });
    namingForm.reset();
  });
  Object.assign(find("button", "forget"), {
    hidden: !!group || !name,
    onclick: attempt(async () => {
      const question = t("Remove {name} from your contacts? Your messages stay.", { name: isolated(name ?? "") });
      if (await ask(question, t("Remove"))) await call("RemoveContact", { person: address });
    }),
  });
}

/**
 * What was typed in it before was about somebody else.
 * @param {string} id
 */
function openAfresh(id) {
  const dialog = find("dialog", id);
  dialog.querySelectorAll("form").forEach((form) => form.reset());
  find("ul", "group-owed").replaceChildren();
  find("div", "details-body").replaceChildren();
  sought = "";
  dialog.showModal();
  attempt(id === "me" ? showCode : listOwed)();
  if (id === "details") attempt(showPeople)();
}

async function showCode() {
  const code = find("img", "address-code");
  code.src ||= URL.createObjectURL(new Blob([await call("AddressCode")], { type: "image/svg+xml" }));
}

/**
 * @param {string} id
 * @param {() => Promise<string | null>} create
 */
function opensConversation(id, create) {
  const form = find("form", id);
  submitsOnce(form, async () => {
    const key = await create();
    if (key === null) return;
    form.reset();
    form.closest("dialog")?.close();
    go(key);
  });
}

opensConversation("contact-form", async () => {
  const [name, address] = [find("input", "contact-name").value, find("textarea", "contact-address").value];
  const known = (await call("FindPerson", { person: address })).name;
  const question = t("That address is your contact {known}. Rename them to {name}?", {
    known: isolated(known ?? ""),
    name: isolated(name),
  });
  if (known !== null && known !== name && !(await ask(question, t("Rename")))) return null;
  return keyText(await call("AddContact", { name, person: address }));
});
opensConversation("group-form", async () => {
  const [name, announce] = [find("input", "group-name").value, find("input", "announce").checked];
  return keyText((await call("CreateGroup", { name, people: [], announce })).key);
});

lowData.onchange = attempt(() => call("SetLowData", { on: lowData.checked }));
copies(find("button", "copy"), () => find("code", "address").innerText);

for (const button of document.querySelectorAll("button")) {
  const { opens, closes } = button.dataset;
  if (opens) button.onclick = () => openAfresh(opens);
  if (closes !== undefined) button.onclick = () => button.closest("dialog")?.close();
}
