// A group's members, and what an admin can do about each.

import { call, changeGroup } from "./api.js";
import { ask, attempt, make } from "./dom.js";
import { isolated, nameOr } from "./format.js";
import { plural, t } from "./language.js";

/** @import { Group, State } from "./api.js" */

/**
 * The state has only addresses, and names only those with whom there is a conversation.
 * @param {Group} group
 * @returns {Promise<[string, string | null][]>}
 */
export async function nameMembers({ members, admins, posters }) {
  const addresses = [...new Set([...members, ...admins, ...posters])];
  const names = await call("NamePeople", { addresses });
  return addresses.map((address, place) => [address, names[place]?.replace(/\(revoked\)$/, `(${t("revoked")})`)]);
}

/**
 * @param {State} state
 * @param {string} key
 * @param {Group} group
 * @param {boolean} isAdmin
 * @param {[string, string | null][]} called From `nameMembers`.
 */
export function drawMembers(state, key, group, isAdmin, called) {
  const { admins, posters, members, member_count, state: membership } = group;
  // The last list that came has the worker in it, and no later one will come.
  if (membership === "removed") return make("p", {}, t("You were removed, so this device cannot tell who is in it."));
  if (membership === "left" || membership === "closed")
    return make("p", {}, t("This device no longer follows who is in it."));
  const names = new Map(called).set(state.address, t("You"));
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
    const who = { name: isolated(name) };
    const [allowing, ending] = group.announce
      ? [t("Let {name} post here and call rolls?", who), t("No longer let {name} post here and call rolls?", who)]
      : [t("Let {name} call rolls here?", who), t("No longer let {name} call rolls here?", who)];
    const changes = [
      admin && offer(t("End admin"), t("Stop {name} from changing this group?", who), { Demote: [member] }),
      !admin &&
        !group.is_registrars &&
        offer(t("Make admin"), t("Let {name} change this group, and remove you from it?", who), { Promote: [member] }),
      poster && offer(t("End poster"), ending, { RemovePosters: [member] }),
      !admin && !poster && offer(t("Make poster"), allowing, { AddPosters: [member] }),
      offer(t("Remove"), t("Remove {name} from this group?", who), { Remove: [member] }),
    ];
    return make(
      "li",
      { title: member },
      make("bdi", {}, name),
      admin && make("span", { className: "tag" }, t("admin")),
      poster && make("span", { className: "tag" }, t("poster")),
      ...(isAdmin && member !== state.address ? changes : []),
    );
  };
  if (members.length >= member_count) return make("ul", {}, ...members.map(drawOne));

  // The state lists none of a large group's members.
  const [found, person] = [make("ul", {}), make("input", { required: true, autocomplete: "off", dir: "auto" })];
  person.setAttribute("list", "contacts");
  const onsubmit = attempt(async () => {
    const { address, name } = await call("FindPerson", { person: person.value });
    if (!names.has(address)) names.set(address, name);
    found.replaceChildren(drawOne(address));
  });
  const label = make("label", {}, t("Change a member, by name or address"), person);
  const known = [...new Set([...admins, ...posters])];
  const unlisted = make(
    "li",
    {},
    plural(member_count - known.length, "{count} member not listed", "{count} members not listed"),
  );
  return make(
    "div",
    {},
    make("ul", {}, ...known.map(drawOne), unlisted),
    isAdmin && make("form", { onsubmit }, label, make("button", {}, t("Find")), found),
  );
}
