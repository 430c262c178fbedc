// The open conversation: its messages, and the box to write in.

import { act, groupEvents, history, post } from "./api.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { count, nameOr, size } from "./format.js";
import { drawMessage } from "./message.js";

/** @import { Conversation, Entry, Group, GroupEvent } from "./api.js" */

const PAGE_MESSAGES = 50;
/** Past this many, showing earlier messages takes later ones off the page. */
const SHOWN_MESSAGES_MAX = 200;
const FILE_BYTES_MAX = 25 * 1024 * 1024;
const PHOTO_BYTES_MAX = 100 * 1024 * 1024;
const PHOTO_TYPES = ["image/jpeg", "image/png", "image/webp"];
const ENDINGS = {
  active: "",
  left: "You left this group.",
  removed: "You were removed from this group.",
  closed: "The admin closed this group.",
  invited: "You were added to this group while this device had as many as it takes.",
};

const text = find("textarea", "text");
const file = find("input", "file");
const original = find("input", "original");
const urgent = find("input", "urgent");
const send = find("button", "send");
const composer = find("form", "composer");
const scroller = find("div", "scroller");
const messages = find("ol", "messages");

/** @type {Conversation | undefined} */
let open;
/** @type {{limit: number, before?: number}} */
let view = { limit: PAGE_MESSAGES };
/** @type {Entry[]} */
let shown = [];
/** Counts loads, so that a slow one cannot replace a later one. */
let loads = 0;
/**
 * What is written and attached in each conversation, and not yet queued.
 * @type {Map<string, {text: string, file?: File, urgent: boolean}>}
 */
const drafts = new Map();
/**
 * The open conversation's attachment.
 * @type {File | undefined}
 */
let chosen;
/**
 * The pictures that are to go as they are.
 * @type {WeakSet<File>}
 */
const originals = new WeakSet();

/** @param {Conversation | undefined} conversation */
export async function showThread(conversation) {
  const switched = conversation?.key !== open?.key;
  if (switched) {
    if (open) drafts.set(open.key, { text: text.value, file: chosen, urgent: urgent.checked });
    showDraft(drafts.get(conversation?.key ?? ""));
    view = { limit: PAGE_MESSAGES };
    messages.replaceChildren();
  }
  open = conversation;
  document.body.classList.toggle("reading", !!open);
  find("p", "welcome").hidden = !!open;
  find("section", "thread").hidden = !open;
  if (!open) return;

  const { name, address, request, blocked, group } = open;
  find("h2", "title").textContent = nameOr(name, address);
  find("p", "subtitle").textContent = group ? describe(group) : name && nameOr(null, address);
  const readOnly = group?.announce && !group.may_post ? "Only admins can post in this group." : "";
  const ending = blocked ? "You blocked this sender." : ENDINGS[group?.state ?? "active"];
  find("div", "request").hidden = !request || !!ending;
  find("span", "request-text").textContent = group
    ? "Someone who is not in your contacts added you to this group."
    : "This sender is not in your contacts.";
  find("button", "reject").textContent = group ? "Leave" : "Block";
  const notice = ending || readOnly || (group?.waiting ? `Posts wait here: ${group.waiting}.` : "");
  find("p", "closed").hidden = !notice;
  find("span", "closed-text").textContent = notice;
  find("button", "join").hidden = group?.state !== "invited";
  composer.hidden = !!(ending || readOnly);
  // On a phone, focus would cover the messages with the keyboard.
  if (switched && matchMedia("(pointer: fine)").matches) text.focus();
  await load();
}

/** @param {Group} group */
function describe({ member_count, announce, changes_waiting }) {
  const waiting = changes_waiting > 0 && `${count(changes_waiting, "change")} not yet in force`;
  return [count(member_count, "member"), announce && "announcements", waiting].filter(Boolean).join(" · ");
}

/**
 * Puts each event after the message that it followed. Those outside the messages on the page are left out.
 * @param {Entry[]} entries
 * @param {GroupEvent[]} events
 * @returns {(Entry | GroupEvent)[]}
 */
function interleave(entries, events) {
  const first = entries.length < view.limit ? 0 : Math.min(...entries.map(({ row }) => row));
  const left = events
    .map((event) => ({ ...event, after_row: event.after_row ?? 0 }))
    .filter(({ after_row }) => after_row >= first && after_row < (view.before ?? Infinity));
  left.sort((one, other) => one.number - other.number);
  /** @param {number} row */
  const takeBefore = (row) => left.splice(0, left.findLastIndex(({ after_row }) => after_row < row) + 1);
  return [...entries.flatMap((entry) => [...takeBefore(entry.row), entry]), ...left];
}

async function load() {
  if (!open) return;
  const { key, group, unread } = open;
  const thisLoad = ++loads;
  const [entries, events] = await Promise.all([history(key, view), group ? groupEvents(key) : []]);
  if (thisLoad !== loads || key !== open?.key) return;
  shown = entries;
  showAll(messages, interleave(entries, events), (item) =>
    "row" in item ? drawMessage(item, !!group) : make("li", { className: "event", dir: "auto" }, item.text),
  );
  find("button", "earlier").hidden = entries.length < view.limit;
  find("button", "latest").hidden = !view.before;
  const newest = entries.at(-1);
  if (newest && unread > 0 && !view.before && !document.hidden) await act("mark_read", { key, row: newest.row });
}

async function showLatest() {
  view = { limit: PAGE_MESSAGES };
  await load();
  scroller.scrollTop = 0;
}

/** @param {{text: string, file?: File, urgent: boolean}} [draft] */
function showDraft(draft) {
  text.value = draft?.text ?? "";
  urgent.checked = !!draft?.urgent;
  choose(draft?.file);
}

/** @param {File} [attachment] */
function choose(attachment) {
  chosen = attachment;
  find("p", "chosen").hidden = !chosen;
  if (chosen) find("bdi", "chosen-name").textContent = `${chosen.name} (${size(chosen.size)})`;
  find("label", "original-choice").hidden = !PHOTO_TYPES.includes(chosen?.type ?? "");
  original.checked = !!chosen && originals.has(chosen);
}

/**
 * @param {string} key
 * @param {string} written
 * @param {File | undefined} attached
 * @param {boolean} isUrgent
 * @returns {Promise<void>}
 */
async function queue(key, written, attached, isUrgent) {
  const asPhoto = !!attached && PHOTO_TYPES.includes(attached.type) && !originals.has(attached);
  try {
    await post(key, written, attached, { asPhoto, urgent: isUrgent });
  } catch (error) {
    if (!(error instanceof Error) || error.cause !== 409) throw error;
    if (!(await ask(`${error.message} Send it with that location?`, "Send with location"))) {
      throw new Error("Not sent.", { cause: error });
    }
    await post(key, written, attached, { keepLocation: true, urgent: isUrgent });
  }
}

find("button", "earlier").onclick = attempt(async () => {
  const top = messages.firstElementChild;
  if (view.limit < SHOWN_MESSAGES_MAX) view.limit += PAGE_MESSAGES;
  else view.before = shown.at(-PAGE_MESSAGES)?.row;
  await load();
  top?.scrollIntoView({ block: "center" });
});
find("button", "latest").onclick = attempt(showLatest);
find("button", "join").onclick = attempt(() => act("join_group", { key: open?.key }));
find("button", "attach").onclick = () => file.click();
find("button", "unchoose").onclick = () => choose();
original.onchange = () => chosen && (original.checked ? originals.add(chosen) : originals.delete(chosen));

file.onchange = attempt(() => {
  const picked = file.files?.[0];
  // So that picking the same file again is a change too.
  file.value = "";
  if (!picked) return;
  const limit = PHOTO_TYPES.includes(picked.type) ? PHOTO_BYTES_MAX : FILE_BYTES_MAX;
  if (picked.size > limit) throw new Error(`That file has ${size(picked.size)}, and the limit is ${limit >> 20} MiB.`);
  choose(picked);
  text.focus();
});

text.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  composer.requestSubmit();
});

/** Posts go one at a time, so that they are queued in the order written. */
let posting = Promise.resolve();

composer.onsubmit = attempt(async () => {
  const [key, written, attached, isUrgent] = [open?.key, text.value, chosen, urgent.checked];
  if (!key || (!written.trim() && !attached)) return;
  showDraft();
  const posted = posting.then(() => queue(key, written, attached, isUrgent));
  posting = posted.catch(() => {
    // Nothing was queued, so the words and the file go back where they were written.
    const since = key === open?.key ? { text: text.value, file: chosen } : drafts.get(key);
    const words = [written, since?.text].filter(Boolean).join("\n");
    const draft = { text: words, file: attached ?? since?.file, urgent: isUrgent };
    if (key === open?.key) showDraft(draft);
    else drafts.set(key, draft);
  });
  await posted;
  await showLatest();
});
send.addEventListener("mousedown", (event) => event.preventDefault()); // Keeps a phone's keyboard open.
