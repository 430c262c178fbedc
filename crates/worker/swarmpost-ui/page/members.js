// A group's members, and what an admin can do about each.

import { call, changeGroup } from "./api.js";
import { ask, attempt, make } from "./dom.js";
import { count, isolated, nameOr } from "./format.js";

/** @import { Group, State } from "./api.js" */

/**
 * @param {State} state
 * @param {string} key
 * @param {Group} group
 * @param {boolean} isAdmin
 */
export function drawMembers(state, key, { admins, members, member_count, state: membership }, isAdmin) {
  // The last list that came has the worker in it, and no later one will come.
  if (membership === "removed") return make("p", {}, "You were removed, so this device cannot tell who is in it.");
  if (membership === "left" || membership === "closed")
    return make("p", {}, "This device no longer follows who is in it.");
  const names = new Map(state.conversations.map(({ address, name }) => [address, name])).set(state.address, "You");
  /**
   * @param {string} verb
   * @param {string} question
   * @param {object} change
   */
  const offer = (verb, question, change) =>
    make("button", { onclick: attempt(async () => (await ask(question, verb)) && changeGroup(key, change)) }, verb);
  /** @param {string} member */
  const drawOne = (member) => {
    const [name, admin] = [nameOr(names.get(member), member), admins.includes(member)];
    const changes = [
      admin
        ? offer("End admin", `Stop ${isolated(name)} from changing this group?`, { Demote: [member] })
        : offer("Make admin", `Let ${isolated(name)} change this group, and remove you from it?`, {
            Promote: [member],
          }),
      offer("Remove", `Remove ${isolated(name)} from this group?`, { Remove: [member] }),
    ];
    return make(
      "li",
      { title: member },
      make("bdi", {}, name),
      admin && make("span", { className: "tag" }, "admin"),
      ...(isAdmin && member !== state.address ? changes : []),
    );
  };
  if (members.length >= member_count) return make("ul", {}, ...members.map(drawOne));

  // The state lists none of a large group's members.
  const [found, person] = [make("ul", {}), make("input", { required: true, autocomplete: "off", dir: "auto" })];
  person.setAttribute("list", "contacts");
  const onsubmit = attempt(async () => {
    found.replaceChildren(drawOne((await call("FindPerson", { person: person.value })).address));
  });
  const label = make("label", {}, "Change a member, by name or address", person);
  const unlisted = make("li", {}, `${count(member_count - admins.length, "member")} not listed`);
  return make(
    "div",
    {},
    make("ul", {}, ...admins.map(drawOne), unlisted),
    isAdmin && make("form", { onsubmit }, label, make("button", {}, "Find"), found),
  );
}
