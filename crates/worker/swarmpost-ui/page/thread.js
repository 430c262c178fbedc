// The open conversation and its messages.

import { changeGroup, groupEvents, unread } from "./api.js";
import { showComposer, showUnqueued, whenSent } from "./composer.js";
import { fromCore } from "./core-words.js";
import { attempt, fill, find, make, showAll } from "./dom.js";
import { isolated, nameOr } from "./format.js";
import { digits, plural, t } from "./language.js";
import { drawMessage, offerOneAction } from "./message.js";
import { LATEST, around, fetchStretch, holdStill, isAtEnd, kept } from "./stretch.js";
import { showUnread } from "./unread.js";
import { updateViewer } from "./viewer.js";

/** @import { Conversation, Entry, Group, GroupEvent } from "./api.js" */
/** @import { Stretch } from "./stretch.js" */

const NONE_UNREAD = { urgent: [], first: [] };
const LEAVE_WAITS = t("You are still in this group: your leave waits on this device until it can be sent.");
const ENDINGS = {
  active: "",
  left: t("You left this group."),
  removed: t("You were removed from this group."),
  closed: t("The admin closed this group."),
  invited: t("You were added to this group while this device had as many as it takes."),
};

const scroller = find("div", "scroller");
const messages = find("ol", "messages");

/** @type {Conversation | undefined} */
let open;
let me = "";
let mayWrite = false;
let isCleared = false;
/**
 * Where the reader has asked to go, until that is on the page.
 * @type {Stretch | undefined}
 */
let asked;
/**
 * The message that the reader has asked to see.
 * @type {number | undefined}
 */
let target;
let hasLater = false;
/** @type {Entry[]} */
let shown = [];
/** Counts loads, so that a slow one cannot replace a later one. */
let loads = 0;
/**
 * The hit of a search, or the quoted message, that was chosen last.
 * @type {{key: string, row: number, isReached: boolean} | undefined}
 */
let sought;

/**
 * Has a conversation open at a message, and mark it.
 * @param {string} key
 * @param {number} row
 */
export function aimAt(key, row) {
  sought = { key, row, isReached: false };
}

/**
 * @param {Conversation | undefined} conversation
 * @param {import("./api.js").State} state
 */
export async function showThread(conversation, state) {
  [me, isCleared] = [state.address, !!state.isCleared];
  if (conversation?.key !== open?.key) {
    [asked, shown, hasLater] = [LATEST, [], false];
    [messages, find("ol", "unqueued")].forEach((list) => list.replaceChildren());
    showUnread(undefined, [], NONE_UNREAD, goTo);
    // One that is open was about the conversation before.
    for (const id of ["details", "question", "change"]) find("dialog", id).close();
  }
  open = conversation;
  document.body.classList.toggle("reading", !!open);
  find("p", "welcome").hidden = !!open;
  find("section", "thread").hidden = !open;
  if (!open) return showComposer(open, false);

  const { name, address, request, blocked, group } = open;
  fill(find("h2", "title"), nameOr(name, address));
  find("p", "subtitle").textContent = group
    ? describe(group)
    : open.revoked
      ? t("This address is revoked. It was that of {owner}.", { owner: isolated(open.revoked) })
      : name && nameOr(null, address);
  const readOnly = group?.announce && !group.may_post ? t("Only admins can post in this group.") : "";
  const ending = blocked ? t("You blocked this sender.") : ENDINGS[group?.state ?? "active"];
  find("div", "request").hidden = !request || !!ending;
  find("span", "request-text").textContent = group
    ? t("{inviter}, who is not in your contacts, added you to this group.", { inviter: nameOr(null, open.inviter) })
    : t("This sender is not in your contacts.");
  find("button", "stay").hidden = !group;
  find("button", "reject").textContent = group ? t("Leave") : t("Block");
  const waiting = group?.waiting ? t("Posts wait here: {reason}.", { reason: fromCore(group.waiting) }) : "";
  if (group?.leave_waits) showNotice(LEAVE_WAITS);
  else showNotice(ending || readOnly || waiting);
  find("button", "join").hidden = group?.state !== "invited";
  mayWrite = !ending && !readOnly;
  showComposer(open, mayWrite);
  // At once if the conversation is another, since its messages may fail to load.
  if (asked === LATEST) showUnqueued();
  if (sought?.key !== open.key) sought = undefined;
  else if (!sought.isReached) [asked, target, sought.isReached] = [around(sought.row), sought.row, true];
  await load();
}

/**
 * On a phone the list is out of sight while a conversation is open.
 * @param {Conversation[]} others
 */
export function showElsewhere(others) {
  const [urgent, unread] = [others.filter(({ urgent }) => urgent), others.filter(({ unread }) => unread > 0)];
  find("span", "back-count").textContent = unread.length ? digits(unread.length) : "";
  const link = find("a", "elsewhere");
  link.hidden = urgent.length === 0;
  if (link.hidden) return;
  link.hash = urgent[0].key;
  const [name, more] = [isolated(nameOr(urgent[0].name, urgent[0].address)), urgent.length - 1];
  link.textContent = more ? t("Urgent in {name}, and {more} more", { name, more }) : t("Urgent in {name}", { name });
}

/** @param {Group} group */
function describe({ member_count, announce, changes_waiting, state }) {
  const waiting =
    changes_waiting > 0 &&
    plural(changes_waiting, "{count} change not yet in force", "{count} changes not yet in force");
  const isFollowed = state === "active" || state === "invited";
  return [
    isFollowed && plural(member_count, "{count} member", "{count} members"),
    announce && t("announcements"),
    waiting,
  ]
    .filter(Boolean)
    .join(" · ");
}

/** @param {string} notice */
function showNotice(notice) {
  find("p", "closed").hidden = !notice;
  find("span", "closed-text").textContent = notice;
}

/**
 * Puts each event after the message that it follows. Those of messages that are not on the page are left out.
 * A backlog fills in before the first message that has come ahead of it.
 * @param {Entry[]} entries
 * @param {GroupEvent[]} events
 * @param {boolean} hasEarlier
 * @returns {(Entry | {text: string})[]}
 */
function interleave(entries, events, hasEarlier) {
  /** @param {number | null} row */
  const after = (row) =>
    events.filter(({ after_row }) => after_row === row).map((event) => ({ ...event, text: fromCore(event.text) }));
  const ahead = entries.find((entry) => entry.ahead);
  const gap = [{ text: t("Earlier messages are still arriving") }];
  // Being read must not redraw a message, or its photo and selection would go.
  /** @param {Entry} entry */
  const drawn = (entry) => ({ ...entry, unread: undefined, ahead: undefined, onward: undefined });
  const rest = entries.flatMap((entry) => [...(entry === ahead ? gap : []), drawn(entry), ...after(entry.row)]);
  return [...(hasEarlier ? [] : after(null)), ...rest];
}

/** @returns {Promise<void>} */
async function load() {
  if (!open) return;
  const { key, group } = open;
  const [thisLoad, stretch] = [++loads, asked ?? kept(shown, hasLater)];
  const [found, events, unseen] = await Promise.all([
    fetchStretch(key, stretch),
    group ? groupEvents(key) : [],
    open.unread > 0 ? unread(key) : NONE_UNREAD,
  ]);
  if (thisLoad !== loads || key !== open?.key) return;
  // The reader has scrolled up meanwhile.
  if (!asked && !stretch.at && !isAtEnd()) return load();

  const putBack = holdStill(shown);
  [shown, hasLater, asked] = [found.entries, found.hasLater, undefined];
  const where = { inGroup: !!group, me, mayWrite, isCleared, isOver: !!group && group.state !== "active" };
  showAll(
    messages,
    interleave(shown, events, found.hasEarlier).map((item) => ({ item, where })),
    ({ item }) => ("row" in item ? drawMessage(item, where, seek) : make("li", { className: "event" }, item.text)),
  );
  offerOneAction(messages);
  for (const item of messages.children) item.classList.toggle("sought", item.id === `m${sought?.row}`);
  updateViewer(shown);
  showUnqueued();
  find("button", "earlier").hidden = !found.hasEarlier;
  find("button", "later").hidden = find("button", "latest").hidden = !hasLater;
  const settle = () => {
    if (!stretch.at) scroller.scrollTop = 0;
    else if (stretch.at === target) document.getElementById(`m${stretch.at}`)?.scrollIntoView();
    else putBack();
  };
  settle();
  showUnread(open, shown, unseen, goTo);
  // A banner may have come or gone.
  settle();
  target = undefined;
}

/** @param {Stretch} stretch */
async function show(stretch) {
  asked = stretch;
  await load();
}

/** @param {number} row */
function goTo(row) {
  target = row;
  return show(around(row));
}

/** Goes to the message that another names, and marks it. */
function seek(/** @type {number} */ row) {
  sought = open && { key: open.key, row, isReached: true };
  return goTo(row);
}

const showLatest = () => show(LATEST);

find("button", "earlier").onclick = attempt(() => show(kept(shown, hasLater, "earlier")));
find("button", "later").onclick = attempt(() => show(kept(shown, hasLater, "later")));
find("button", "latest").onclick = attempt(showLatest);
find("button", "join").onclick = find("button", "stay").onclick = attempt(() => changeGroup(open?.key, "Join"));
whenSent(showLatest);
