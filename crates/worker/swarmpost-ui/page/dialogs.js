// Contacts, groups and one's own address.

import { call, changeGroup, keyText } from "./api.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { count, isolated, nameOr } from "./format.js";
import { listOwed } from "./owed.js";

/** @import { Conversation, Group, State } from "./api.js" */

const lowData = find("input", "low-data");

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
  const groupEnding = closes ? "Close group" : "Leave group";
  const part = attempt(async () => {
    const title = isolated(nameOr(name, address));
    if (group) {
      const closing = `Close ${title} for everyone? If it proves to have another admin, you only leave.`;
      if (!(await ask(closes ? closing : `Leave ${title}?`, groupEnding))) return;
      await changeGroup(key, closes ? "Close" : "Leave");
    } else {
      if (!blocked && !(await ask(`Block ${title}? What they send meanwhile is never shown.`, "Block"))) return;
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
    hidden: !!group && group.state !== "active",
    textContent: group ? groupEnding : blocked ? "Unblock" : "Block",
    onclick: part,
  });
  const memberNames = state.conversations.filter((other) => other.address && group?.members.includes(other.address));
  const source = { key, address, group, names: memberNames.map((one) => [one.address, one.name]).sort() };
  showAll(find("div", "details-body"), [source], () =>
    group ? drawMembers(state, key, group, isAdmin) : make("code", {}, address),
  );

  const names = state.conversations.flatMap((other) => (other.address && other.name ? [other.name] : []));
  showAll(find("datalist", "contacts"), isAdmin ? names : [], (value) => make("option", { value }));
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
  renameForm.onsubmit = attempt(async () => {
    await changeGroup(key, { Rename: find("input", "new-name").value });
    renameForm.reset();
  });
}

/**
 * @param {State} state
 * @param {string} key
 * @param {Group} group
 * @param {boolean} isAdmin
 */
function drawMembers(state, key, { admins, members, member_count, state: membership }, isAdmin) {
  // The last list that came has the worker in it, and no later one will come.
  if (membership === "removed") return make("p", {}, "You were removed, so this device cannot tell who is in it.");
  if (membership === "left" || membership === "closed")
    return make("p", {}, "This device no longer follows who is in it.");
  const names = new Map(state.conversations.map(({ address, name }) => [address, name])).set(state.address, "You");
  /**
   * @param {string} verb
   * @param {string} question
   * @param {() => Promise<unknown>} change
   */
  const offer = (verb, question, change) =>
    make("button", { onclick: attempt(async () => (await ask(question, verb)) && change()) }, verb);
  const rows = members.map((member) => {
    const [name, admin] = [nameOr(names.get(member), member), admins.includes(member)];
    const setAdmin = () => changeGroup(key, { [admin ? "Demote" : "Promote"]: [member] });
    const remove = () => changeGroup(key, { Remove: [member] });
    const changes = [
      admin
        ? offer("End admin", `Stop ${isolated(name)} from changing this group?`, setAdmin)
        : offer("Make admin", `Let ${isolated(name)} change this group, and remove you from it?`, setAdmin),
      offer("Remove", `Remove ${isolated(name)} from this group?`, remove),
    ];
    return make(
      "li",
      { title: member },
      make("bdi", {}, name),
      admin && make("span", { className: "tag" }, "admin"),
      ...(isAdmin && member !== state.address ? changes : []),
    );
  });
  const unlisted = member_count - members.length;
  return make("ul", {}, ...rows, unlisted > 0 && make("li", {}, `${count(unlisted, "member")} not listed`));
}

/**
 * What was typed in it before was about somebody else.
 * @param {string} id
 */
function openAfresh(id) {
  const dialog = find("dialog", id);
  dialog.querySelectorAll("form").forEach((form) => form.reset());
  find("ul", "group-owed").replaceChildren();
  dialog.showModal();
  attempt(id === "me" ? showCode : listOwed)();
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
  form.onsubmit = attempt(async () => {
    const key = await create();
    if (key === null) return;
    location.hash = key;
    form.reset();
    form.closest("dialog")?.close();
  });
}

opensConversation("contact-form", async () => {
  const [name, address] = [find("input", "contact-name").value, find("textarea", "contact-address").value];
  const known = (await call("FindPerson", { person: address })).name;
  const question = `That address is your contact ${isolated(known ?? "")}. Rename them to ${isolated(name)}?`;
  if (known !== null && known !== name && !(await ask(question, "Rename"))) return null;
  return keyText(await call("AddContact", { name, person: address }));
});
opensConversation("group-form", async () => {
  const [name, announce] = [find("input", "group-name").value, find("input", "announce").checked];
  return keyText((await call("CreateGroup", { name, people: [], announce })).key);
});

lowData.onchange = attempt(() => call("SetLowData", { on: lowData.checked }));
find("button", "copy").onclick = attempt(() => navigator.clipboard.writeText(find("code", "address").innerText));

for (const button of document.querySelectorAll("button")) {
  const { opens, closes } = button.dataset;
  if (opens) button.onclick = () => openAfresh(opens);
  if (closes !== undefined) button.onclick = () => button.closest("dialog")?.close();
}
