// A draft as the store keeps it: a note with its text, a note with all else, and its file.

import { call, keepDraftFile, keyBytes, post, unqueuedFile } from "./api.js";
import { attempt } from "./dom.js";
import { t } from "./language.js";
import { inTurn, noteForgotten, noteNames, noteOf, setNote, storedNote } from "./notes.js";
import { RECORDING } from "./voice.js";

/**
 * @typedef {object} Draft
 * @property {string} text
 * @property {File} [file]
 * @property {boolean} urgent
 * @property {number} [replaces] The message that it was edited from, which the program keeps until this is sent.
 * @property {number} [reply] The row of the message that it answers.
 *
 * @typedef {object} Details
 * @property {boolean} [urgent]
 * @property {number} [replaces]
 * @property {number} [reply]
 * @property {{name: string, mark: string, original: boolean}} [file] Another file has another mark.
 * @property {string | null} [address] For a person, who may be off the list of conversations by the next visit.
 */

const DETAILS = " details";

/**
 * The pictures that are to go as they are.
 * @type {WeakSet<File>}
 */
export const originals = new WeakSet();
/**
 * What the store has for each conversation, or soon will.
 * @type {Map<string, {file: File, mark: string}>}
 */
const files = new Map();

export const isEmpty = (/** @type {Draft | undefined} */ draft) => !draft?.text.trim() && !draft?.file;

/** @returns {Details} */
const detailsOf = (/** @type {string} */ key) => JSON.parse(noteOf(key + DETAILS) || "{}");

/** The conversation whose details a note has, if any. */
export const detailedBy = (/** @type {string} */ name) => name.endsWith(DETAILS) && name.slice(0, -DETAILS.length);

/** The people for whom there is a draft. */
export function addressees() {
  const keys = noteNames().flatMap((name) => detailedBy(name) || []);
  return keys.map((key) => ({ key, address: detailsOf(key).address })).filter(({ address }) => address);
}

/**
 * @param {string} key
 * @param {Draft} draft
 * @param {string | null | undefined} address
 */
export function keep(key, draft, address) {
  const { text, file, urgent, replaces, reply } = draft;
  if (file !== files.get(key)?.file) keepFile(key, file);
  const attached = file && { name: file.name, mark: files.get(key)?.mark, original: originals.has(file) };
  setNote(key, text);
  setNote(key + DETAILS, isEmpty(draft) ? "" : JSON.stringify({ urgent, replaces, reply, file: attached, address }));
}

/**
 * @param {string} key
 * @param {File} [file]
 */
function keepFile(key, file) {
  if (file) files.set(key, { file, mark: crypto.randomUUID() });
  else files.delete(key);
  // If this one does not fit, an earlier one must not pass for it. `recall` then says that it is missing.
  inTurn(() => keepDraftFile(key, file).catch(() => keepDraftFile(key, undefined))).catch(() => {});
}

/**
 * All but the text of a stored draft.
 * @param {string} key
 * @returns {Promise<Omit<Draft, "text">>}
 */
export async function recall(key) {
  const { urgent = false, replaces, reply, file: wanted } = detailsOf(key);
  if (wanted?.mark !== files.get(key)?.mark) files.delete(key);
  if (wanted && !files.has(key)) await attempt(() => fetchFile(key, wanted))();
  const file = files.get(key)?.file;
  if (file && wanted?.original) originals.add(file);
  else if (file) originals.delete(file);
  return { urgent, replaces, reply, file };
}

/**
 * @param {string} key
 * @param {{name: string, mark: string}} wanted
 */
async function fetchFile(key, { name, mark }) {
  const found = await call("FindDraftFile", { conversation: keyBytes(key) });
  if (!found) throw new Error(t("The draft’s file “{name}” could not be kept. Attach it again.", { name }));
  files.set(key, { file: await unqueuedFile(found.id, name), mark });
}

/**
 * Hands a draft to the program, which forgets the stored one in the same step. Drafts go in the order written.
 * @param {string} key
 * @param {Draft} draft
 * @param {boolean} asPhoto
 * @param {() => void} onSent Runs before any note is written again.
 */
export function send(key, { text, file, urgent, replaces, reply }, asPhoto, onSent) {
  files.delete(key);
  return inTurn(async () => {
    await post(key, text, file, {
      asPhoto,
      asVoice: file?.name === RECORDING,
      urgent,
      replaces,
      reply,
      draft: storedNote(key),
    });
    noteForgotten(key, key + DETAILS);
    onSent();
  });
}
