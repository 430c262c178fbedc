// The bar along the bottom: the link, catching up, the outbox, expired mail and data used.

import { find } from "./dom.js";
import { count, size, time } from "./format.js";
import { noteOf, setNote, writeNotes } from "./notes.js";
import { showRoom } from "./room.js";

/** @import { State } from "./api.js" */

/** The most that was left to fetch during this catch-up. */
let backlogBytes = 0;

/**
 * @param {State} state
 * @param {string} [trouble] Why it may be out of date.
 */
export function showStatus(state, trouble) {
  const { online, in_line_seconds, obstacle, progress } = state;
  const { queued, unknown, refused, messages_left, file_bytes_left, files_waiting, files_expire_at } = progress;
  const inLine = in_line_seconds
    ? `In line: many are connecting at once. Your mail comes in about ${count(in_line_seconds, "second")}, and you can send meanwhile`
    : null;
  const problem = trouble ?? obstacle ?? inLine;
  showLink(online && !problem, problem ?? (online ? "Connected" : "Offline: messages wait on this device"));

  const leftBytes = progress.fetch_bytes_left;
  backlogBytes = leftBytes && Math.max(backlogBytes, leftBytes);
  find("span", "catch-up").hidden = !leftBytes;
  find("progress", "progress").value = leftBytes && 1 - leftBytes / backlogBytes;
  const left = [
    messages_left && count(messages_left, "message"),
    file_bytes_left && `${size(file_bytes_left)} of files`,
  ];
  find("span", "progress-text").textContent = `Catching up: ${left.filter(Boolean).join(" and ")} to go`;

  showRoom(state);
  const outbox = [
    queued > progress.owed && `${queued - progress.owed} queued`,
    // Some of it may have been refused, which its list says.
    progress.owed && `${progress.owed} to do for your groups`,
    unknown && `${unknown} unconfirmed`,
    refused && `${refused} refused`,
    progress.held && `${progress.held} held for your answer`,
  ];
  find("span", "outbox").textContent = outbox.filter(Boolean).join(", ");
  const [oldExpired = 0, oldDropped = 0, oldLosses = 0] = noteOf("dismissed").split(" ").map(Number);
  const [expired, dropped, losses] = [
    progress.expired - oldExpired,
    progress.dropped - oldDropped,
    progress.losses - oldLosses,
  ].map((number) => Math.max(0, number));
  const dismiss = find("button", "dismiss");
  dismiss.hidden = expired + dropped + losses === 0;
  dismiss.onclick = () => {
    setNote("dismissed", `${progress.expired} ${progress.dropped} ${progress.losses}`);
    writeNotes();
    showStatus(state, trouble);
  };
  const missed = [
    expired && `up to ${count(expired, "message")} expired before you fetched them`,
    dropped && `${count(dropped, "message")} dropped by another of your devices`,
    progress.unopened && `${count(progress.unopened, "message")} will open when you upgrade Swarmpost`,
    losses && "The network gave up some mail after a failure",
  ];
  find("span", "missed").textContent = missed.filter(Boolean).join(" · ");
  find("span", "waiting").textContent = files_expire_at
    ? `${count(files_waiting, "file")} not fetched; the first expires ${time(files_expire_at)}`
    : "";
  find("span", "used").textContent =
    `${progress.low_data ? "Low-data mode · " : ""}${size(progress.bytes_sent)} sent, ${size(progress.bytes_received)} received`;
}

/**
 * @param {boolean} online
 * @param {string} text
 */
export function showLink(online, text) {
  const link = find("span", "link");
  link.className = online ? "online" : "";
  // A screen reader speaks on every write, changed or not.
  if (link.textContent !== text) link.textContent = text;
}
