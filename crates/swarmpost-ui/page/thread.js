// The open conversation: its messages, and the box to write in.

import { act, history, post } from "./api.js";
import { attempt, find, showAll } from "./dom.js";
import { count, nameOr, size } from "./format.js";
import { drawMessage } from "./message.js";

/** @import { Conversation, Entry } from "./api.js" */

const PAGE_MESSAGES = 50;
/** Past this many, showing earlier messages takes later ones off the page. */
const SHOWN_MESSAGES_MAX = 200;
const FILE_BYTES_MAX = 25 * 1024 * 1024;
const ENDINGS = {
  active: "",
  left: "You left this group.",
  removed: "You were removed from this group.",
  closed: "The admin closed this group.",
};

const text = find("textarea", "text");
const file = find("input", "file");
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
/** @type {Map<string, string>} */
const drafts = new Map();

/** @param {Conversation | undefined} conversation */
export async function showThread(conversation) {
  const switched = conversation?.key !== open?.key;
  if (switched) {
    if (open) drafts.set(open.key, text.value);
    text.value = drafts.get(conversation?.key ?? "") ?? "";
    chooseNoFile();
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
  find("p", "subtitle").textContent = group ? count(group.member_count, "member") : name && nameOr(null, address);
  const ending = blocked ? "You blocked this sender." : ENDINGS[group?.state ?? "active"];
  find("div", "request").hidden = !request || !!ending;
  find("span", "request-text").textContent = group
    ? "Someone who is not in your contacts added you to this group."
    : "This sender is not in your contacts.";
  find("button", "reject").textContent = group ? "Leave" : "Block";
  Object.assign(find("p", "closed"), { hidden: !ending, textContent: ending });
  composer.hidden = !!ending;
  // On a phone, focus would cover the messages with the keyboard.
  if (switched && matchMedia("(pointer: fine)").matches) text.focus();
  await load();
}

async function load() {
  if (!open) return;
  const { key, group, unread } = open;
  const thisLoad = ++loads;
  const entries = await history(key, view);
  if (thisLoad !== loads || key !== open?.key) return;
  shown = entries;
  showAll(messages, entries, (entry) => drawMessage(entry, !!group));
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

function chooseNoFile() {
  file.value = "";
  find("p", "chosen").hidden = true;
}

find("button", "earlier").onclick = attempt(async () => {
  const top = messages.firstElementChild;
  if (view.limit < SHOWN_MESSAGES_MAX) view.limit += PAGE_MESSAGES;
  else view.before = shown.at(-PAGE_MESSAGES)?.row;
  await load();
  top?.scrollIntoView({ block: "center" });
});
find("button", "latest").onclick = attempt(showLatest);
find("button", "attach").onclick = () => file.click();
find("button", "unchoose").onclick = chooseNoFile;

file.onchange = attempt(() => {
  const chosen = file.files?.[0];
  if (!chosen) return chooseNoFile();
  if (chosen.size > FILE_BYTES_MAX) {
    chooseNoFile();
    throw new Error(`That file has ${size(chosen.size)}, and the limit is 25 MiB.`);
  }
  find("bdi", "chosen-name").textContent = `${chosen.name} (${size(chosen.size)})`;
  find("p", "chosen").hidden = false;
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
  const [key, written, chosen] = [open?.key, text.value, file.files?.[0]];
  if (!key || (!written.trim() && !chosen)) return;
  text.value = "";
  chooseNoFile();
  const posted = posting.then(() => post(key, written, chosen));
  posting = posted.catch(() => {
    // Nothing was queued, so the words go back where they were written.
    if (key === open?.key) text.value = written + text.value;
    else drafts.set(key, written);
  });
  await posted;
  await showLatest();
});
send.addEventListener("mousedown", (event) => event.preventDefault()); // Keeps a phone's keyboard open.
