// The box to write in, and whatever has been written and is not yet in the outbox.

import { call, changeGroup, fileOf, history, unqueuedFile } from "./api.js";
import { fromCore } from "./core-words.js";
import { ask, attempt, fill, find, make, showAll } from "./dom.js";
import { addressees, detailedBy, isEmpty, keep, originals, recall, send as sendDraft } from "./drafts.js";
import { isolated, nameOr, size } from "./format.js";
import { t } from "./language.js";
import { noteOf, whenNoted, writeNotes } from "./notes.js";
import { briefly } from "./quotes.js";
import { record } from "./recorder.js";
import { RECORDING, fileTitle, playButton } from "./voice.js";

/** @import { Conversation, Unqueued } from "./api.js" */
/** @import { Draft } from "./drafts.js" */

const UNDO_MILLISECONDS = 15_000;
const FILE_BYTES_MAX = 25 * 1024 * 1024;
const PHOTO_BYTES_MAX = 100 * 1024 * 1024;
const PHOTO_TYPES = [
  ...["jpeg", "png", "webp", "gif", "heic", "heif", "avif"].map((type) => `image/${type}`),
  ...["mp4", "quicktime", "3gpp"].map((type) => `video/${type}`),
];

const text = find("textarea", "text");
const file = find("input", "file");
const camera = find("input", "camera");
const original = find("input", "original");
const urgent = find("input", "urgent");
const send = find("button", "send");
const composer = find("form", "composer");

/** @type {Conversation | undefined} */
let open;
let mayWrite = true;
/**
 * The open conversation's attachment.
 * @type {File | undefined}
 */
let chosen;
/**
 * See `Draft`.
 * @type {number | undefined}
 */
let replaces;
/** @type {Draft["reply"]} */
let reply;
/**
 * What is written and attached in the other conversations.
 * @type {Map<string, Draft>}
 */
const drafts = new Map();
/**
 * Each conversation that has been open, as it was then.
 * @type {Map<string, Conversation>}
 */
const visited = new Map();
/**
 * What is on its way to the program, or was turned down by it. These have negative IDs.
 * @type {Map<Unqueued, Draft>}
 */
const leaving = new Map();
let lastId = 0;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let undoTimer;
/** Stands for the ID of one that the program has taken, and has not been heard from since. */
const STORED = 0;
/**
 * What the program holds.
 * @type {Unqueued[]}
 */
let held = [];
/** The same, as the last state had it. */
let listed = held;

const isByFinger = () => matchMedia("(pointer: coarse)").matches;

/** @returns {Draft} */
function current() {
  return { text: text.value, file: chosen, urgent: urgent.checked, replaces, reply };
}

/** @param {string} key */
function draftOf(key) {
  return key === open?.key ? current() : (drafts.get(key) ?? { text: noteOf(key), urgent: false });
}

/** @param {string} key */
function keepDraft(key) {
  keep(key, draftOf(key), visited.get(key)?.address);
}

/** @param {string} key */
function unqueuedOf(key) {
  const edited = [draftOf(key), ...leaving.values()].filter((draft) => !isEmpty(draft)).map((draft) => draft?.replaces);
  return [...held, ...leaving.keys()].filter((message) => message.key === key && !edited.includes(message.id));
}

/**
 * Says what each conversation has that is unsent, and keeps one on the list for as long as it has any.
 * @param {Conversation[]} conversations
 * @param {Unqueued[]} unqueued
 * @returns {(Conversation & {unsent: string | false})[]}
 */
export function withUnsent(conversations, unqueued) {
  if (listed !== unqueued) held = listed = unqueued;
  const keys = new Set(conversations.map(({ key }) => key));
  for (const { key, address = null } of [...unqueued, ...addressees()]) {
    if (keys.has(key) || visited.has(key)) continue;
    const nothing = { name: null, inviter: null, last: null, group: null, unread: 0 };
    visited.set(key, { key, address, request: false, blocked: false, urgent: false, ...nothing });
  }
  // One is off the program's list because all its messages are deleted.
  const unlisted = [...visited.values()]
    .filter(({ key }) => !keys.has(key))
    .map((one) => ({ ...one, last: null, unread: 0, urgent: false }));
  const all = [...conversations, ...unlisted].map((conversation) => {
    const messages = unqueuedOf(conversation.key);
    const draft = !isEmpty(draftOf(conversation.key)) && "draft";
    const unsent = messages.some(({ problem }) => problem) ? "unsent" : messages.length ? "preparing" : draft;
    return { ...conversation, unsent };
  });
  return all.filter(({ key, unsent }) => unsent || keys.has(key));
}

/**
 * @param {Conversation | undefined} conversation
 * @param {boolean} writable
 */
export function showComposer(conversation, writable) {
  const switched = conversation?.key !== open?.key;
  if (switched) offerUndo();
  if (switched && open) drafts.set(open.key, current());
  const draft = draftOf(conversation?.key ?? "");
  [open, mayWrite] = [conversation, writable];
  if (open) visited.set(open.key, open);
  if (switched) showDraft(draft);
  else showReplied();
  // What was written before the right to post ended stays within reach, to be copied or cleared.
  composer.hidden = !mayWrite && isEmpty(current());
  for (const id of ["send", "attach", "shoot", "record"]) find("button", id).disabled = !mayWrite;
  // On a phone, focus would cover the messages with the keyboard.
  if (switched && !isByFinger()) text.focus();
}

export function showUnqueued() {
  showAll(find("ol", "unqueued"), unqueuedOf(open?.key ?? ""), (message) =>
    make(
      "li",
      { className: `unqueued${message.problem ? " refused" : ""}` },
      message.urgent && make("p", { className: "alarm" }, t("Urgent")),
      message.file_name && make("p", { className: "file" }, make("bdi", {}, fileTitle(message.file_name))),
      !message.problem && make("progress", { ariaLabel: t("Preparing") }),
      make("p", { className: "text", dir: "auto" }, message.text),
      message.problem
        ? make(
            "p",
            { className: "meta" },
            make("span", { className: "danger" }, whyUnsent(message.problem)),
            !!message.problem.is_location &&
              make(
                "button",
                { onclick: attempt(() => call("KeepLocation", { id: message.id })) },
                t("Send with location"),
              ),
            make("button", { onclick: attempt(() => takeBack(message)) }, t("Edit")),
            make("button", { onclick: attempt(() => discard(message)) }, t("Discard")),
          )
        : make(
            "p",
            { className: "meta" },
            message.id < 0
              ? t("Not stored yet: keep this page open")
              : message.id === STORED
                ? t("Stored")
                : t("Preparing"),
          ),
    ),
  );
}

/** @param {NonNullable<Unqueued["problem"]>} problem */
function whyUnsent({ text, isUnsure }) {
  return isUnsure ? text : t("Not sent: {reason}", { reason: fromCore(text.replace(/^Not sent: /, "")) });
}

/** @param {Unqueued} message */
async function takeBack(message) {
  putInBox(message.key, await draftFrom(message));
  leaving.delete(message);
  showUnqueued();
}

/**
 * @param {Unqueued} message
 * @returns {Promise<Draft>}
 */
async function draftFrom(message) {
  const { id, file_name, urgent, preparation } = message;
  const draft = leaving.get(message) ?? {
    text: await call("GetUnqueuedText", { id }),
    file: file_name ? await unqueuedFile(id, file_name) : undefined,
    urgent,
    replaces: id,
  };
  if (draft.file && preparation && preparation !== "photo") originals.add(draft.file);
  return draft;
}

/**
 * Puts a message before whatever has been written since.
 * @param {string} key
 * @param {Draft} written
 */
function putInBox(key, written) {
  const since = isEmpty(draftOf(key)) ? undefined : draftOf(key);
  if ((written.file && since?.file) || (written.replaces && since?.replaces)) {
    throw new Error(t("Send or remove what is in the box now, and then edit this."));
  }
  const draft = {
    text: [written.text, since?.text].filter(Boolean).join("\n"),
    file: written.file ?? since?.file,
    urgent: written.urgent || !!since?.urgent,
    replaces: written.replaces ?? since?.replaces,
    reply: written.reply ?? since?.reply,
  };
  if (key === open?.key) showDraft(draft);
  else drafts.set(key, draft);
  showComposer(open, mayWrite);
}

/**
 * Puts a message that was cancelled back into the box.
 * @param {import("./api.js").Entry} entry
 */
export async function writeAgain({ row, urgent, file, reply_to }) {
  const key = open?.key ?? "";
  const data = file && (await fileOf(row));
  const attached = file && data ? new File([data], file.name, { type: data.type }) : undefined;
  // It has been prepared once.
  if (attached) originals.add(attached);
  const { text } = await call("GetLine", { row });
  putInBox(key, { text, file: attached, urgent, reply: reply_to?.row ?? undefined });
  keepDraft(key);
}

/** @param {Unqueued} message */
async function discard(message) {
  // What is too damaged to read can still be discarded.
  const draft = await draftFrom(message).catch(() => undefined);
  if (!leaving.delete(message)) await call("Discard", { id: message.id });
  showUnqueued();
  if (draft) offerUndo(message.key, { ...draft, replaces: undefined });
}

/**
 * @param {string} [key] None takes the offer back, and forgets the message.
 * @param {Draft} [draft]
 */
function offerUndo(key, draft) {
  clearTimeout(undoTimer);
  find("p", "discarded").hidden = !draft;
  find("button", "undo").onclick = attempt(() => {
    if (!key || !draft) return;
    putInBox(key, draft);
    keepDraft(key);
    offerUndo();
  });
  if (draft) undoTimer = setTimeout(offerUndo, UNDO_MILLISECONDS);
}

/** @param {Draft} [draft] */
function showDraft(draft) {
  text.value = draft?.text ?? "";
  urgent.checked = !!draft?.urgent;
  [replaces, reply] = [draft?.replaces, draft?.reply];
  find("bdi", "replied-text").textContent = "";
  showReplied();
  choose(draft?.file);
}

/** @param {number} [row] The message that the draft answers. */
export function replyTo(row) {
  showDraft({ ...current(), reply: row });
  if (open) keepDraft(open.key);
  text.focus();
}

/** The quote is looked up each time, since its message may disappear or be withdrawn. */
const showReplied = attempt(async () => {
  const row = reply;
  find("p", "replied").hidden = !row;
  if (!row || !open) return;
  const [entry] = await history(open.key, row, 0, 1);
  if (row !== reply) return;
  if (entry?.row === row) fill(find("bdi", "replied-text"), briefly(entry, entry.file?.name));
  else showDraft({ ...current(), reply: undefined });
});

/** @param {File} [attachment] */
function choose(attachment) {
  chosen = attachment;
  find("p", "chosen").hidden = !chosen;
  find("bdi", "chosen-name").textContent = fileTitle(chosen?.name ?? "");
  const isSpoken = attachment?.name === RECORDING;
  find("span", "chosen-voice").replaceChildren(isSpoken ? playButton(attachment, async () => attachment) : "");
  find("span", "chosen-size").textContent = chosen ? size(chosen.size) : "";
  find("label", "original-choice").hidden = isSpoken || !PHOTO_TYPES.includes(chosen?.type ?? "");
  original.checked = !!chosen && originals.has(chosen);
}

/**
 * A stranger can give a group any name, so the first post to one is asked about.
 * @param {Conversation} conversation
 */
async function join({ key, name, inviter }) {
  const question = t(
    "{name} is a group. {inviter}, who is not in your contacts, added you. Join it, and send this to all its members?",
    { name: isolated(name ?? ""), inviter: nameOr(null, inviter) },
  );
  if (!(await ask(question, t("Join and send")))) return false;
  await changeGroup(key, "Join");
  return true;
}

/** @param {() => Promise<void>} onSent */
export function whenSent(onSent) {
  composer.onsubmit = attempt(async () => {
    if (!open || !mayWrite || isEmpty(current())) return;
    const { key, group, request } = open;
    if (group && request && !((await join(open)) && key === open?.key)) return;
    const draft = current();
    showDraft();
    /** @type {Unqueued} */
    const message = { ...draft, id: --lastId, key, file_name: draft.file?.name ?? null, problem: null };
    leaving.set(message, draft);
    showUnqueued();
    const asPhoto = !!draft.file && PHOTO_TYPES.includes(draft.file.type) && !originals.has(draft.file);
    await sendDraft(key, draft, asPhoto, () => {
      leaving.delete(message);
      keepDraft(key);
      writeNotes();
    }).catch(async (error) => {
      message.problem = { text: error.message, isUnsure: error.cause === "unsure" };
      // Another tab has sent what it was edited from. The worker has now been told, and may send it all the same.
      if (!held.some(({ id }) => id === draft.replaces)) draft.replaces = undefined;
      // It goes back into the box only if that displaces nothing.
      if (isEmpty(draftOf(key))) await takeBack(message);
      keepDraft(key);
      showUnqueued();
      throw error;
    });
    await onSent().catch((error) => {
      // No state has come that lists it.
      if (!held.some(({ text }) => text === message.text)) held = [...held, { ...message, id: STORED }];
      showUnqueued();
      throw error;
    });
  });
}

// The last second's writing is only in the page.
window.onbeforeunload = (event) => {
  if (leaving.size > 0 || [...visited.keys()].some((key) => !isEmpty(draftOf(key)))) event.preventDefault();
};

// An earlier visit or another tab has changed a draft, or sent it.
whenNoted(async (name, before) => {
  const key = detailedBy(name);
  if (key) {
    const details = await recall(key);
    const draft = { ...draftOf(key), ...details };
    return key === open?.key ? showDraft(draft) : void drafts.set(key, draft);
  }
  const draft = draftOf(name);
  if (draft.text !== before) return;
  if (name === open?.key) text.value = noteOf(name);
  else draft.text = noteOf(name);
});

// What is written in an emptied box is a new message, and the one that was being edited shows again.
text.oninput = () => {
  if (isEmpty(current())) replaces = undefined;
  if (open) keepDraft(open.key);
  showUnqueued();
};

find("button", "attach").onclick = () => file.click();
find("button", "shoot").onclick = () => camera.click();
find("button", "unreply").onclick = () => replyTo();
find("button", "record").onclick = attempt(async () => {
  const [key, file] = [open?.key, await record()];
  if (!key || !file) return;
  // The back button may have left the conversation meanwhile.
  if (key === open?.key) choose(file);
  else drafts.set(key, { ...draftOf(key), file });
  keepDraft(key);
});
find("button", "unchoose").onclick = () => {
  choose();
  text.dispatchEvent(new Event("input"));
};
original.onchange = urgent.onchange = () => {
  if (chosen && original.checked) originals.add(chosen);
  else if (chosen) originals.delete(chosen);
  if (open) keepDraft(open.key);
};

file.onchange = camera.onchange = attempt(() => {
  const picked = file.files?.[0] ?? camera.files?.[0];
  // So that picking the same file again is a change too.
  file.value = camera.value = "";
  if (!picked) return;
  const limit = PHOTO_TYPES.includes(picked.type) ? PHOTO_BYTES_MAX : FILE_BYTES_MAX;
  if (picked.size > limit) {
    throw new Error(
      t("That file has {size}, and the limit is {limit} MiB.", { size: size(picked.size), limit: limit >> 20 }),
    );
  }
  choose(picked);
  if (open) keepDraft(open.key);
  text.focus();
});

text.addEventListener("keydown", (event) => {
  // A phone's keyboard has no other way to begin a line.
  if (event.key !== "Enter" || event.shiftKey || event.isComposing || isByFinger()) return;
  event.preventDefault();
  composer.requestSubmit();
});
send.addEventListener("mousedown", (event) => event.preventDefault()); // Keeps a phone's keyboard open.
