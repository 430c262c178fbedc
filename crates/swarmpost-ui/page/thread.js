// The open conversation and its messages.

import { act, groupEvents, history, unreadUrgent } from "./api.js";
import { showComposer, showUnqueued, whenSent } from "./composer.js";
import { attempt, find, make, showAll } from "./dom.js";
import { count, nameOr } from "./format.js";
import { drawMessage } from "./message.js";
import { showUnseen } from "./urgent.js";

/** @import { Conversation, Entry, Group, GroupEvent } from "./api.js" */

const PAGE_MESSAGES = 50;
/** Past this many, showing earlier messages takes later ones off the page. */
const SHOWN_MESSAGES_MAX = 200;
const ENDINGS = {
  active: "",
  left: "You left this group.",
  removed: "You were removed from this group.",
  closed: "The admin closed this group.",
  invited: "You were added to this group while this device had as many as it takes.",
};

const scroller = find("div", "scroller");
const messages = find("ol", "messages");

/** @type {Conversation | undefined} */
let open;
/** @type {{limit: number, through?: number}} */
let view = { limit: PAGE_MESSAGES };
/** @type {Entry[]} */
let shown = [];
/** Counts loads, so that a slow one cannot replace a later one. */
let loads = 0;

/** @param {Conversation | undefined} conversation */
export async function showThread(conversation) {
  if (conversation?.key !== open?.key) {
    view = { limit: PAGE_MESSAGES };
    [messages, find("ol", "unqueued")].forEach((list) => list.replaceChildren());
    showUnseen([], goTo);
    // One that is open was about the conversation before.
    for (const id of ["details", "question"]) find("dialog", id).close();
  }
  open = conversation;
  document.body.classList.toggle("reading", !!open);
  find("p", "welcome").hidden = !!open;
  find("section", "thread").hidden = !open;
  if (!open) return showComposer(open, false);

  const { name, address, request, blocked, group } = open;
  find("h2", "title").textContent = nameOr(name, address);
  find("p", "subtitle").textContent = group ? describe(group) : name && nameOr(null, address);
  const readOnly = group?.announce && !group.may_post ? "Only admins can post in this group." : "";
  const ending = blocked ? "You blocked this sender." : ENDINGS[group?.state ?? "active"];
  find("div", "request").hidden = !request || !!ending;
  find("span", "request-text").textContent = group
    ? `${nameOr(null, open.inviter)}, who is not in your contacts, added you to this group.`
    : "This sender is not in your contacts.";
  find("button", "stay").hidden = !group;
  find("button", "reject").textContent = group ? "Leave" : "Block";
  const notice = ending || readOnly || (group?.waiting ? `Posts wait here: ${group.waiting}.` : "");
  find("p", "closed").hidden = !notice;
  find("span", "closed-text").textContent = notice;
  find("button", "join").hidden = group?.state !== "invited";
  showComposer(open, !ending && !readOnly);
  await load();
}

/** @param {Group} group */
function describe({ member_count, announce, changes_waiting }) {
  const waiting = changes_waiting > 0 && `${count(changes_waiting, "change")} not yet in force`;
  return [count(member_count, "member"), announce && "announcements", waiting].filter(Boolean).join(" · ");
}

/**
 * Puts each event after the message that it follows. Those of messages that are not on the page are left out.
 * @param {Entry[]} entries
 * @param {GroupEvent[]} events
 * @returns {(Entry | GroupEvent)[]}
 */
function interleave(entries, events) {
  /** @param {number | null} row */
  const after = (row) => events.filter(({ after_row }) => after_row === row);
  const first = entries.length < view.limit ? after(null) : [];
  return [...first, ...entries.flatMap((entry) => [entry, ...after(entry.row)])];
}

async function load() {
  if (!open) return;
  const { key, group, unread } = open;
  const thisLoad = ++loads;
  const [entries, events, urgent] = await Promise.all([
    history(key, view),
    group ? groupEvents(key) : [],
    unread > 0 ? unreadUrgent(key) : [],
  ]);
  if (thisLoad !== loads || key !== open?.key) return;
  shown = entries;
  showAll(messages, interleave(entries, events), (item) =>
    "row" in item ? drawMessage(item, !!group) : make("li", { className: "event", dir: "auto" }, item.text),
  );
  showUnqueued();
  find("button", "earlier").hidden = entries.length < view.limit;
  find("button", "latest").hidden = !view.through;
  showUnseen(urgent, goTo);
  const row = entries.at(-1)?.row;
  if (row && unread > urgent.length && !view.through && !document.hidden) await act("mark_read", { key, row });
}

/** @param {number} row */
async function goTo(row) {
  if (!shown.some((entry) => entry.row === row)) view = { limit: PAGE_MESSAGES, through: row };
  await load();
  document.getElementById(`m${row}`)?.scrollIntoView({ block: "center" });
}

async function showLatest() {
  view = { limit: PAGE_MESSAGES };
  await load();
  scroller.scrollTop = 0;
}

find("button", "earlier").onclick = attempt(async () => {
  const top = messages.firstElementChild;
  if (view.limit < SHOWN_MESSAGES_MAX) view.limit += PAGE_MESSAGES;
  else view.through = shown.at(-PAGE_MESSAGES - 1)?.row;
  await load();
  top?.scrollIntoView({ block: "center" });
});
find("button", "latest").onclick = attempt(showLatest);
find("button", "join").onclick = find("button", "stay").onclick = attempt(() => act("join_group", { key: open?.key }));
whenSent(showLatest);
