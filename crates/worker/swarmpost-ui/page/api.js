// What the page asks of the program that serves it.

import { CLAIM, ROOT } from "./secret.js";

/**
 * @typedef {object} Attachment
 * @property {string} name
 * @property {number} bytes
 * @property {number} done_bytes
 * @property {"here" | "fetching" | "waiting" | "lost" | "deleted"} state
 * @property {number | null} expires_at In milliseconds since 1970, like every time here.
 * @property {boolean} preview
 * @property {string | null} reason Why it is lost, if that is known.
 *
 * @typedef {object} Entry One message.
 * @property {number} row
 * @property {boolean} urgent
 * @property {string} from
 * @property {string | null} from_name
 * @property {string} text
 * @property {number} written_at
 * @property {"received" | "queued" | "unknown" | "refused" | "saved" | "cancelled" | "failed"} state
 * @property {string | null} resend The state of a saved message's resend, until that is saved too.
 * @property {string | null} reason
 * @property {Attachment | null} file
 * @property {boolean} [unread]
 * @property {boolean} [ahead] Whether it has come ahead of a backlog.
 * @property {boolean} [textless] Whether its text is still in the swarm.
 * @property {boolean} [onward] Whether it is the row that was asked for, or after it.
 *
 * @typedef {object} Unread A conversation's, oldest first.
 * @property {number[]} urgent
 * @property {number[]} first
 *
 * @typedef {object} Group
 * @property {string[]} admins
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
 * @property {"photo" | "original" | "with_location"} [preparation]
 * @property {{text: string, is_location?: boolean} | null} problem
 *
 * @typedef {object} Owed Work for a group that waits on this device.
 * @property {string | null} key
 * @property {string | null} group
 * @property {"change" | "keys" | "invitations" | "notices" | "list"} kind
 * @property {boolean} held
 * @property {string} text
 *
 * @typedef {object} State
 * @property {Unqueued[]} unqueued
 * @property {number} change
 * @property {string} address
 * @property {boolean} online
 * @property {string | null} obstacle What keeps mail from moving, besides the link.
 * @property {Progress} progress
 * @property {Conversation[]} conversations
 */

let isClaimed = false;

/**
 * @param {string} path
 * @param {RequestInit} [options]
 */
async function request(path, options) {
  isClaimed ||= (await reach(CLAIM, { method: "POST" })).ok;
  return reach(`${ROOT}api/${path}`, options);
}

/**
 * @param {string} url
 * @param {RequestInit} [options]
 */
async function reach(url, options) {
  const response = await fetch(url, options).catch(() => {
    throw new Error("Swarmpost has stopped. Run “swarmpost ui” again, and open the link that it prints.");
  });
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response;
}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 */
async function ask(path, options) {
  return (await request(path, options)).json();
}

/**
 * Waits until something has changed since `change`. While other tabs are waiting, it may give nothing at once.
 * @param {number | undefined} change
 * @returns {Promise<State | null>}
 */
export function nextState(change) {
  return ask(change === undefined ? "state" : `state?after=${change}`);
}

/**
 * @param {string} key
 * @param {number | undefined} at A row. Without one, the conversation's end.
 * @param {number} before How many messages before it.
 * @param {number} from How many from it on.
 * @returns {Promise<Entry[]>} Oldest first.
 */
export function history(key, at, before, from) {
  return ask(`conversations/${key}?limit=${before}${at ? `&at=${at}&from=${from}` : ""}`);
}

/**
 * @param {string} key
 * @returns {Promise<GroupEvent[]>}
 */
export function groupEvents(key) {
  return ask(`conversations/${key}/events`);
}

/**
 * @param {string} key
 * @returns {Promise<Unread>}
 */
export function unread(key) {
  return ask(`conversations/${key}/unread`);
}

/** @returns {Promise<Owed[]>} */
export function owed() {
  return ask("owed");
}

/**
 * @param {number} id
 * @returns {Promise<string>} All of it, where the state has only its start.
 */
export function unqueuedText(id) {
  return ask(`unqueued/${id}/text`);
}

/**
 * @param {number} id
 * @param {string} name
 */
export async function unqueuedFile(id, name) {
  const blob = await (await request(`unqueued/${id}/file`)).blob();
  return new File([blob], name, { type: blob.type });
}

/**
 * A link to the file would leave the secret in the browser's list of downloads.
 * @param {number} row
 */
export async function fileOf(row) {
  return (await request(`files/${row}`)).blob();
}

/**
 * @param {number} row
 * @returns {Promise<string[]>} The files that may still hold it.
 */
export function erase(row) {
  return ask(`messages/${row}`, { method: "DELETE" });
}

/**
 * @param {string} address
 * @returns {Promise<string | null>} What the worker calls that person, if they are a contact.
 */
export function contactName(address) {
  return ask(`contact-name?${new URLSearchParams({ address })}`);
}

/**
 * @param {string} key
 * @param {string} text
 * @param {File | undefined} file
 * @param {{asPhoto: boolean, urgent: boolean, replaces?: number}} how
 */
export async function post(key, text, file, { asPhoto, urgent, replaces }) {
  const body = new FormData();
  // As blobs, because a form rewrites the line breaks in its strings, and the quotes in its files' names.
  body.set("text", new Blob([text]));
  if (file) {
    // A failed upload would look like a program that has stopped.
    const contents = await file.arrayBuffer().catch(() => {
      throw new Error("That file has been changed or moved since you attached it. Attach it again.");
    });
    body.set("file", new Blob([contents]));
    body.set("file_name", new Blob([file.name]));
  }
  if (asPhoto) body.set("photo", "");
  if (urgent) body.set("urgent", "");
  if (replaces) body.set("replaces", String(replaces));
  return ask(`conversations/${key}`, { method: "POST", body }).catch((error) => {
    // With no answer, the program may have stored it just before it ended.
    throw error.cause ? error : new Error(`Perhaps not sent. ${error.message} Look there before you send this again.`);
  });
}

/**
 * @param {string} action
 * @param {Record<string, unknown>} fields
 * @returns {Promise<string | null>} The conversation that it made, if any.
 */
export function act(action, fields) {
  const headers = { "Content-Type": "application/json" };
  return ask("actions", { method: "POST", headers, body: JSON.stringify({ action, ...fields }) });
}
