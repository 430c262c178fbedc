// What the page asks of the core. `call` makes any request of `swarmpost-core`, by its name there.
// Only `shell.js` differs between the places where the page runs.

import { t } from "./language.js";
import { shell } from "./shell.js";

/**
 * @typedef {object} Attachment
 * @property {string} name
 * @property {number} bytes
 * @property {number} done_bytes
 * @property {"here" | "fetching" | "waiting" | "lost" | "deleted"} state
 * @property {number | null} expires_at In milliseconds since 1970, like every time here.
 * @property {boolean} preview
 * @property {boolean} [may_unpack] It is lost only because it has not unpacked.
 * @property {string | null} reason Why it is lost, if that is known.
 *
 * @typedef {object} Quote The message that a reply answers.
 * @property {number | null} row
 * @property {string | null} from
 * @property {string | null} from_name
 * @property {string} text
 * @property {string | null} file
 * @property {boolean} superseded
 * @property {boolean} withdrawn
 *
 * @typedef {object} Entry One message.
 * @property {number} row
 * @property {boolean} urgent
 * @property {boolean} superseded
 * @property {boolean} [is_order] Whether it belongs to a roll call.
 * @property {boolean} [withdrawn]
 * @property {string | null} [former_text] What it said before it was corrected.
 * @property {number | null} [revised_by] The row of the correction.
 * @property {"correction" | "withdrawal"} [kind]
 * @property {{row: number | null} | null} [revises] The message that it corrects or withdraws.
 * @property {Quote | null} [reply_to]
 * @property {"delivered" | "acknowledged" | "expired" | null} [receipt]
 * @property {boolean} [may_revise]
 * @property {boolean} [may_acknowledge]
 * @property {boolean} [may_resend]
 * @property {string} from
 * @property {string | null} from_name
 * @property {"revoked" | "signed_out" | "unchecked" | null} [doubt] Why it does not bear its sender's name.
 * @property {string | null} [doubted_name]
 * @property {number | null} [disappears_after] Seconds from when it is read, or has been sent.
 * @property {string} text
 * @property {number} written_at
 * @property {"received" | "queued" | "unknown" | "refused" | "saved" | "cancelled" | "failed"} state
 * @property {string | null} resend The state of a saved message's resend, until that is saved too.
 * @property {string | null} reason
 * @property {Attachment | null} file
 * @property {boolean} [unread]
 * @property {boolean} [ahead] Whether it has come ahead of a backlog.
 * @property {boolean} [textless] Whether its text is still in the swarm.
 * @property {boolean} [cut] Whether this is only the start of its text.
 * @property {boolean} [legible] Whether its picture is on its way, and the sketch is here.
 * @property {boolean} [onward] Whether it is the row that was asked for, or after it.
 *
 * @typedef {object} Unread A conversation's, oldest first.
 * @property {number[]} urgent
 * @property {number[]} first
 *
 * @typedef {object} Group
 * @property {string[]} admins
 * @property {string[]} posters They may post announcements and call rolls, and can change nothing.
 * @property {boolean} is_registrars Whether it is a team or all-staff, whose only admin is the registrar.
 * @property {boolean} may_call_roll
 * @property {number | null} urgent_waits The last urgent post that waits, and would go if its author chose.
 * @property {boolean} you_are_admin
 * @property {boolean} announce
 * @property {boolean} may_post
 * @property {"active" | "left" | "removed" | "closed" | "invited"} state
 * @property {number} changes_waiting
 * @property {boolean} leave_waits
 * @property {string[]} questions The changes that are held for the worker's answer.
 * @property {"leaves" | "closes"} leaving
 * @property {boolean} asks_your_word Whether everybody's posts wait for this admin to vouch.
 * @property {boolean} awaits_admins Whether this worker's posts wait for that.
 * @property {string | null} waiting Why posts cannot go for now.
 * @property {number} member_count
 * @property {string[]} members
 *
 * @typedef {object} GroupEvent Someone joined, left or was removed, or the group changed in another way.
 * @property {number} number
 * @property {string} text
 * @property {number | null} after_row
 *
 * @typedef {object} Conversation
 * @property {string} key
 * @property {string | null} name
 * @property {string | null} address
 * @property {boolean} request
 * @property {string | null} inviter Who brought the worker into a group.
 * @property {boolean} blocked
 * @property {number | null} [disappears_after] That of its new messages.
 * @property {boolean} [timer_unconfirmed] The other person may still be writing under an earlier timer.
 * @property {string | null} [revoked] Whose address this was, before the organisation revoked it.
 * @property {number} unread
 * @property {boolean} urgent
 * @property {Entry | null} last
 * @property {Group | null} group
 *
 * @typedef {object} Progress
 * @property {boolean} low_data
 * @property {number} queued It includes `owed`.
 * @property {number} owed
 * @property {number} held
 * @property {number} refused
 * @property {number} unknown
 * @property {number} fetch_bytes_left
 * @property {number} files_waiting
 * @property {number | null} files_expire_at
 * @property {number} expired
 * @property {number} dropped
 * @property {"enough" | "little" | "only_short" | "exhausted"} room
 * @property {number} losses
 * @property {number} unopened
 * @property {number} messages_left
 * @property {number} file_bytes_left
 * @property {number} bytes_sent
 * @property {number} bytes_received
 *
 * @typedef {object} Unqueued A message that is being prepared, waits behind one, or could not be queued.
 * @property {number} id
 * @property {string} key
 * @property {string} [address]
 * @property {string} text
 * @property {string | null} file_name
 * @property {boolean} urgent
 * @property {"photo" | "original" | "voice" | "with_location"} [preparation]
 * @property {{text: string, is_location?: boolean, isUnsure?: boolean} | null} problem
 *
 * @typedef {object} Owed Work for a group that waits on this device.
 * @property {string | null} key
 * @property {string | null} group
 * @property {"change" | "keys" | "invitations" | "notices" | "list" | "staff"} kind
 * @property {boolean} held
 * @property {string} text
 *
 * @typedef {object} Standing
 * @property {{state: "none" | "registrar" | "waiting" | "rebuffed" | "enrolled" | "revoked", reason?: string}} enrolment
 * @property {"signed_in" | "signed_out" | "revoked"} access
 * @property {boolean} signing_out Whether the other devices still read, though this one has signed them out.
 * @property {boolean} lock_open Whether the swarm has yet to answer a sign-out.
 * @property {boolean} holds_phrase
 *
 * @typedef {object} State
 * @property {Standing} standing
 * @property {Unqueued[]} unqueued
 * @property {import("./roll-calls.js").RollCall[]} roll_calls
 * @property {import("./needs.js").Need[]} needs
 * @property {import("./courier.js").Delay | null} courier
 * @property {number} change
 * @property {string} address
 * @property {boolean} online
 * @property {number | null} in_line_seconds About how long a crowded guard keeps this device's reads waiting.
 * @property {string | null} obstacle What keeps mail from moving, besides the link.
 * @property {boolean} [isCleared] Whether the browser has deleted the web app's files, so that nothing outlasts the tab.
 * @property {boolean} needs_invite Whether that is the invite.
 * @property {boolean} needs_update Whether it is that the network needs a newer program.
 * @property {Progress} progress
 * @property {Conversation[]} conversations
 *
 * @typedef {object} Written A message as it leaves the box.
 * @property {string} text
 * @property {{name: string, data: ArrayBuffer}} [file]
 * @property {boolean} asPhoto
 * @property {boolean} [asVoice]
 * @property {boolean} urgent
 * @property {number} [replaces] The unqueued message that it was edited from.
 * @property {number} [reply] The row of the message that it answers.
 * @property {string} [draft] The text of the stored draft that ends with it.
 *
 * @typedef {object} Shell The way to the core.
 * @property {(change?: number) => Promise<State | null>} nextState Waits until something has changed since `change`.
 *   While other tabs are waiting, it may give nothing at once.
 * @property {(name: string, fields: object) => Promise<any>} call
 * @property {(key: string, message: Written) => Promise<void>} post Once it has answered, the message is stored.
 * @property {(key: string, file: Written["file"]) => Promise<void>} keepDraftFile
 * @property {(row: number) => Promise<ArrayBuffer>} fileOf
 * @property {(row: number) => Promise<ArrayBuffer>} sketchOf
 * @property {(id: number) => Promise<ArrayBuffer>} unqueuedFile
 * @property {(row: number) => Promise<string[]>} erase Answers with the files that may still hold the message.
 * @property {() => Promise<void>} wipe Destroys this device's key and mail, and leaves the page.
 */

/** What the page shows, and one more at each end. */
const HISTORY_MESSAGES_MAX = 202;
/** A longer text would freeze the page. */
const TEXT_BYTES_MAX = 64 * 1024;

/** A file's type is judged by its first bytes. Nothing that can hold a script is here, SVG least of all. */
const TYPES = Object.entries({
  "image/jpeg": /^\xff\xd8\xff/,
  "image/png": /^\x89PNG/,
  "image/gif": /^GIF8/,
  "image/webp": /^RIFF.{4}WEBP/s,
  // By its type the page decides whether to prepare a file. HEIF, AVIF and the videos are one family to it.
  "video/mp4": /^.{4}(ftyp|moov|mdat)/s,
});

/**
 * @param {string} name
 * @param {object} [fields]
 */
export function call(name, fields = {}) {
  return shell.call(name, fields);
}

/**
 * A conversation's key as the core takes it.
 * @param {string} key
 */
export function keyBytes(key) {
  return (key.match(/../g) ?? []).map((pair) => parseInt(pair, 16));
}

/** @param {number[]} bytes */
export function keyText(bytes) {
  return bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** @param {ArrayBuffer} data */
function typed(data) {
  const start = String.fromCharCode(...new Uint8Array(data.slice(0, 12)));
  return new Blob([data], { type: TYPES.find(([, sign]) => sign.test(start))?.[0] ?? "application/octet-stream" });
}

/**
 * @param {string} key
 * @param {number | undefined} at A row. Without one, the conversation's end.
 * @param {number} before How many messages before it.
 * @param {number} from How many from it on.
 * @returns {Promise<Entry[]>} Oldest first.
 */
export function history(key, at, before, from) {
  return call("Thread", { conversation: keyBytes(key), at: at ?? null, before, from, text_bytes: TEXT_BYTES_MAX });
}

/**
 * @param {string} key
 * @returns {Promise<GroupEvent[]>}
 */
export function groupEvents(key) {
  return call("GroupLog", { key: keyBytes(key), limit: HISTORY_MESSAGES_MAX });
}

/**
 * @param {string} key
 * @returns {Promise<Unread>}
 */
export function unread(key) {
  return call("GetUnread", { conversation: keyBytes(key), limit: HISTORY_MESSAGES_MAX });
}

/**
 * @param {string | undefined} key
 * @param {string | object} change One of the core's `GroupChange`.
 */
export function changeGroup(key, change) {
  return call("ChangeGroup", { group: { Key: keyBytes(key ?? "") }, change });
}

/**
 * @param {number} id
 * @param {string} name
 */
export async function unqueuedFile(id, name) {
  const blob = typed(await shell.unqueuedFile(id));
  return new File([blob], name, { type: blob.type });
}

/** @param {number} row */
export async function fileOf(row) {
  return typed(await shell.fileOf(row));
}

/** @param {number} row */
export async function sketchOf(row) {
  return typed(await shell.sketchOf(row));
}

/** @param {number} row */
export async function previewOf(row) {
  return typed(Uint8Array.from(await call("GetPreview", { row })).buffer);
}

/**
 * @param {string} key
 * @param {string} text
 * @param {File | undefined} file
 * @param {Omit<Written, "text" | "file">} how
 */
export async function post(key, text, file, how) {
  await shell.post(key, { text, file: await read(file), ...how });
}

/**
 * @param {string} key
 * @param {File | undefined} file None removes the one that the conversation's draft has.
 */
export async function keepDraftFile(key, file) {
  await shell.keepDraftFile(key, await read(file));
}

/** @param {File | undefined} file */
async function read(file) {
  const data = await file?.arrayBuffer().catch(() => {
    throw new Error(t("That file has been changed or moved since you attached it. Attach it again."));
  });
  return file && data && { name: file.name, data };
}

const LIST_MILLISECONDS = 4000;

/** Before a timer or a block, which must outrank what other devices have decided. With no link, the clocks decide. */
export async function readList() {
  if (!(await call("ReadListFirst", {})) || !(await call("GetLink", { duty: null }))) return;
  const end = performance.now() + LIST_MILLISECONDS;
  while (performance.now() < end && !(await call("IsListRead", {}))) {
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}
