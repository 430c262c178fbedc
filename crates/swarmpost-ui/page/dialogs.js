// Contacts, groups and one's own address.

import { act } from "./api.js";
import { attempt, find, make, showAll } from "./dom.js";
import { count, nameOr } from "./format.js";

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
  const part = attempt(async () => {
    const question = isAdmin ? "Close this group for everyone?" : "Leave this group?";
    if (!group) await act("block", { address, blocked: !blocked });
    else if (confirm(question)) await act("leave_group", { key });
    find("dialog", "details").close();
  });
  find("button", "reject").onclick = part;
  find("button", "accept").onclick = () => {
    find("textarea", "contact-address").value = group?.admin ?? address ?? "";
    find("dialog", "new-contact").showModal();
  };

  find("h2", "details-title").textContent = nameOr(name, address);
  const groupEnding = isAdmin ? "Close group" : "Leave group";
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
  const rows = members.map((member) =>
    make(
      "li",
      { title: member },
      make("bdi", {}, nameOr(names.get(member), member)),
      member === admin
        ? make("span", { className: "tag" }, "admin")
        : isAdmin && make("button", { onclick: attempt(() => act("remove_member", { key, member })) }, "Remove"),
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
    location.hash = (await create()) ?? "";
    form.reset();
    form.closest("dialog")?.close();
  });
}

opensConversation("contact-form", () =>
  act("add_contact", { name: find("input", "contact-name").value, address: find("textarea", "contact-address").value }),
);
opensConversation("group-form", () => act("create_group", { name: find("input", "group-name").value }));

lowData.onchange = attempt(() => act("low_data", { on: lowData.checked }));
find("button", "copy").onclick = attempt(() => navigator.clipboard.writeText(find("code", "address").innerText));

for (const button of document.querySelectorAll("button")) {
  const { opens, closes } = button.dataset;
  if (opens) button.onclick = () => find("dialog", opens).showModal();
  if (closes !== undefined) button.onclick = () => button.closest("dialog")?.close();
}
