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
export function drawMembers(state, key, group, isAdmin) {
  const { admins, posters, members, member_count, state: membership } = group;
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
    const name = nameOr(names.get(member), member);
    const [admin, poster] = [admins.includes(member), posters.includes(member)];
    const posting = group.announce ? "post here and call rolls" : "call rolls here";
    const changes = [
      admin && offer("End admin", `Stop ${isolated(name)} from changing this group?`, { Demote: [member] }),
      !admin &&
        !group.is_registrars &&
        offer("Make admin", `Let ${isolated(name)} change this group, and remove you from it?`, { Promote: [member] }),
      poster && offer("End poster", `No longer let ${isolated(name)} ${posting}?`, { RemovePosters: [member] }),
      !admin && !poster && offer("Make poster", `Let ${isolated(name)} ${posting}?`, { AddPosters: [member] }),
      offer("Remove", `Remove ${isolated(name)} from this group?`, { Remove: [member] }),
    ];
    return make(
      "li",
      { title: member },
      make("bdi", {}, name),
      admin && make("span", { className: "tag" }, "admin"),
      poster && make("span", { className: "tag" }, "poster"),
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
  const known = [...new Set([...admins, ...posters])];
  const unlisted = make("li", {}, `${count(member_count - known.length, "member")} not listed`);
  return make(
    "div",
    {},
    make("ul", {}, ...known.map(drawOne), unlisted),
    isAdmin && make("form", { onsubmit }, label, make("button", {}, "Find"), found),
  );
}
