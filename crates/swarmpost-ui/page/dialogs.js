// Contacts, groups and one's own address.

import { act, contactName } from "./api.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { count, isolated, nameOr } from "./format.js";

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
  const isAdmin = group?.admin === state.address && group.state === "active";
  const groupEnding = isAdmin ? "Close group" : "Leave group";
  const part = attempt(async () => {
    const title = isolated(nameOr(name, address));
    if (group) {
      if (!(await ask(isAdmin ? `Close ${title} for everyone?` : `Leave ${title}?`, groupEnding))) return;
      await act("leave_group", { key });
    } else {
      if (!blocked && !(await ask(`Block ${title}? What they send meanwhile is never shown.`, "Block"))) return;
      await act("block", { address, blocked: !blocked });
    }
    find("dialog", "details").close();
  });
  find("button", "reject").onclick = part;
  find("button", "accept").onclick = () => {
    find("textarea", "contact-address").value = group?.admin ?? address ?? "";
    find("dialog", "new-contact").showModal();
  };

  find("h2", "details-title").textContent = nameOr(name, address);
  Object.assign(find("button", "part"), {
    hidden: !!group && group.state !== "active",
    textContent: group ? groupEnding : blocked ? "Unblock" : "Block",
    onclick: part,
  });
  showAll(find("div", "details-body"), [{ key, address, group }], () =>
    group ? drawMembers(state, key, group, isAdmin) : make("code", {}, address),
  );

  const names = state.conversations.flatMap((other) => (other.address && other.name ? [other.name] : []));
  showAll(find("datalist", "contacts"), isAdmin ? names : [], (value) => make("option", { value }));
  const memberForm = find("form", "member-form");
  memberForm.hidden = !isAdmin;
  memberForm.onsubmit = attempt(async () => {
    await act("add_member", { key, member: find("input", "member").value });
    memberForm.reset();
  });
}

/**
 * @param {State} state
 * @param {string} key
 * @param {Group} group
 * @param {boolean} isAdmin
 */
function drawMembers(state, key, { admin, members, member_count }, isAdmin) {
  const names = new Map(state.conversations.map(({ address, name }) => [address, name])).set(state.address, "You");
  /** @param {string} member */
  const remove = async (member) => {
    const question = `Remove ${isolated(nameOr(names.get(member), member))} from this group?`;
    if (await ask(question, "Remove")) await act("remove_member", { key, member });
  };
  const rows = members.map((member) =>
    make(
      "li",
      { title: member },
      make("bdi", {}, nameOr(names.get(member), member)),
      member === admin
        ? make("span", { className: "tag" }, "admin")
        : isAdmin && make("button", { onclick: attempt(() => remove(member)) }, "Remove"),
    ),
  );
  const unlisted = member_count - members.length;
  return make("ul", {}, ...rows, unlisted > 0 && make("li", {}, `${count(unlisted, "member")} not listed`));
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
  const known = await contactName(address);
  const question = `That address is your contact ${isolated(known ?? "")}. Rename them to ${isolated(name)}?`;
  if (known !== null && known !== name && !(await ask(question, "Rename"))) return null;
  return act("add_contact", { name, address });
});
opensConversation("group-form", () => act("create_group", { name: find("input", "group-name").value }));

lowData.onchange = attempt(() => act("low_data", { on: lowData.checked }));
find("button", "copy").onclick = attempt(() => navigator.clipboard.writeText(find("code", "address").innerText));

for (const button of document.querySelectorAll("button")) {
  const { opens, closes } = button.dataset;
  if (opens) button.onclick = () => find("dialog", opens).showModal();
  if (closes !== undefined) button.onclick = () => button.closest("dialog")?.close();
}
