// The box to write in, and whatever has been written and is not yet in the outbox.

import { act, post, unqueuedFile } from "./api.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { size } from "./format.js";

/** @import { Conversation, Unqueued } from "./api.js" */

/** @typedef {{text: string, file?: File, urgent: boolean}} Draft */

const FILE_BYTES_MAX = 25 * 1024 * 1024;
const PHOTO_BYTES_MAX = 100 * 1024 * 1024;
const PHOTO_TYPES = [
  ...["jpeg", "png", "webp", "gif", "heic", "heif", "avif"].map((type) => `image/${type}`),
  ...["mp4", "quicktime", "3gpp"].map((type) => `video/${type}`),
];

const text = find("textarea", "text");
const file = find("input", "file");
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
 * The pictures that are to go as they are.
 * @type {WeakSet<File>}
 */
const originals = new WeakSet();
/**
 * What is on its way to the program, or was turned down by it. These have negative IDs.
 * @type {Map<Unqueued, Draft>}
 */
const leaving = new Map();
let lastId = 0;
/**
 * What the program holds.
 * @type {Unqueued[]}
 */
let held = [];
/** Posts go one at a time, so that they are queued in the order written. */
let posting = Promise.resolve();

/** @returns {Draft} */
function current() {
  return { text: text.value, file: chosen, urgent: urgent.checked };
}

/** @param {Draft} [draft] */
function isEmpty(draft) {
  return !draft?.text.trim() && !draft?.file;
}

/** @param {string} key */
function draftOf(key) {
  return key === open?.key ? current() : drafts.get(key);
}

/** @param {string} key */
function unqueuedOf(key) {
  return [...held, ...leaving.keys()].filter((message) => message.key === key);
}

/**
 * Says what each conversation has that is unsent, and keeps one on the list for as long as it has any.
 * @param {Conversation[]} conversations
 * @param {Unqueued[]} unqueued
 * @returns {(Conversation & {unsent: string | false})[]}
 */
export function withUnsent(conversations, unqueued) {
  held = unqueued;
  const keys = new Set(conversations.map(({ key }) => key));
  const unlisted = [...visited.values()].filter(({ key }) => !keys.has(key));
  const all = [...conversations, ...unlisted].map((conversation) => {
    const messages = unqueuedOf(conversation.key);
    const draft = !isEmpty(draftOf(conversation.key)) && "draft";
    const unsent = messages.some(({ problem }) => problem) ? "not sent" : messages.length ? "preparing" : draft;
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
  if (switched && open) drafts.set(open.key, current());
  [open, mayWrite] = [conversation, writable];
  if (open) visited.set(open.key, open);
  if (switched) showDraft(drafts.get(open?.key ?? ""));
  // What was written before the right to post ended stays within reach, to be copied or cleared.
  composer.hidden = !mayWrite && isEmpty(current());
  send.disabled = find("button", "attach").disabled = !mayWrite;
  // On a phone, focus would cover the messages with the keyboard.
  if (switched && matchMedia("(pointer: fine)").matches) text.focus();
}

export function showUnqueued() {
  showAll(find("ol", "unqueued"), unqueuedOf(open?.key ?? ""), (message) =>
    make(
      "li",
      { className: `unqueued${message.problem ? " refused" : ""}` },
      message.urgent && make("p", { className: "alarm" }, "Urgent"),
      message.file_name && make("p", { className: "file" }, make("bdi", {}, message.file_name)),
      !message.problem && make("progress", { ariaLabel: "Preparing" }),
      make("p", { className: "text", dir: "auto" }, message.text),
      message.problem
        ? make(
            "p",
            { className: "meta" },
            make("span", { className: "danger" }, message.problem.replace(/^(?!Not sent)/, "Not sent: ")),
            make("button", { onclick: attempt(() => takeBack(message)) }, "Edit"),
            make("button", { onclick: attempt(() => discard(message)) }, "Discard"),
          )
        : make("p", { className: "meta" }, "Preparing"),
    ),
  );
}

/** @param {Unqueued} message */
async function takeBack(message) {
  const { id, key, file_name } = message;
  const attached = leaving.get(message)?.file ?? (file_name ? await unqueuedFile(id, file_name) : undefined);
  const since = draftOf(key);
  if (attached && since?.file) throw new Error("Send or remove the file that is attached now, and then edit this.");
  if (attached && message.is_photo === false) originals.add(attached);
  const words = [message.text, since?.text].filter(Boolean).join("\n");
  const draft = { text: words, file: attached ?? since?.file, urgent: message.urgent || !!since?.urgent };
  if (key === open?.key) showDraft(draft);
  else drafts.set(key, draft);
  showComposer(open, mayWrite);
  await discard(message);
}

/** @param {Unqueued} message */
async function discard(message) {
  if (!leaving.delete(message)) await act("discard", { id: message.id });
  showUnqueued();
}

/** @param {Draft} [draft] */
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
 * @param {Draft} draft
 */
async function handOver(key, { text, file, urgent }) {
  const asPhoto = !!file && PHOTO_TYPES.includes(file.type) && !originals.has(file);
  try {
    await post(key, text, file, { asPhoto, urgent });
  } catch (error) {
    if (!(error instanceof Error) || error.cause !== 409) throw error;
    if (!(await ask(`${error.message} Send it with that location?`, "Send with location"))) {
      throw new Error("Not sent.", { cause: error });
    }
    await post(key, text, file, { keepLocation: true, urgent });
  }
}

/** @param {() => Promise<void>} onSent */
export function whenSent(onSent) {
  composer.onsubmit = attempt(async () => {
    const [key, draft] = [open?.key, current()];
    if (!key || !mayWrite || isEmpty(draft)) return;
    showDraft();
    /** @type {Unqueued} */
    const message = { ...draft, id: --lastId, key, file_name: draft.file?.name ?? null, problem: null };
    leaving.set(message, draft);
    if (draft.file) showUnqueued();
    const posted = posting.then(() => handOver(key, draft));
    posting = posted.then(
      () => void leaving.delete(message),
      async (error) => {
        message.problem = error.message;
        // It goes back into the box only if that displaces nothing.
        if (isEmpty(draftOf(key))) await takeBack(message);
        showUnqueued();
      },
    );
    await posted;
    await onSent();
  });
}

// These are only in the page.
window.onbeforeunload = (event) => (leaving.size > 0 ? event.preventDefault() : undefined);

find("button", "attach").onclick = () => file.click();
find("button", "unchoose").onclick = () => choose();
original.onchange = () => void (chosen && (original.checked ? originals.add(chosen) : originals.delete(chosen)));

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
send.addEventListener("mousedown", (event) => event.preventDefault()); // Keeps a phone's keyboard open.
