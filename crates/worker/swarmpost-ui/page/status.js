// The bar along the bottom: the link, catching up, the outbox, expired mail and data used.

import { fromCore } from "./core-words.js";
import { find } from "./dom.js";
import { both, listed, messageCount, size, time } from "./format.js";
import { plural, t } from "./language.js";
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
    ? t("In line: many are connecting at once. Your mail comes in about {period}, and you can send meanwhile", {
        period: plural(in_line_seconds, "{count} second", "{count} seconds"),
      })
    : null;
  const problem = trouble ?? (obstacle && fromCore(obstacle)) ?? inLine;
  showLink(online && !problem, problem ?? (online ? t("Connected") : t("Offline: messages wait on this device")));

  const leftBytes = progress.fetch_bytes_left;
  backlogBytes = leftBytes && Math.max(backlogBytes, leftBytes);
  find("span", "catch-up").hidden = !leftBytes;
  find("progress", "progress").value = leftBytes && 1 - leftBytes / backlogBytes;
  const [texts, files] = [messageCount(messages_left), t("{size} of files", { size: size(file_bytes_left) })];
  const left = !file_bytes_left ? texts : messages_left ? both(texts, files) : files;
  find("span", "progress-text").textContent = t("Catching up: {left} to go", { left });

  showRoom(state);
  const outbox = [
    queued > progress.owed && t("{count} queued", { count: queued - progress.owed }),
    // Some of it may have been refused, which its list says.
    progress.owed && t("{count} to do for your groups", { count: progress.owed }),
    unknown && t("{count} unconfirmed", { count: unknown }),
    refused && t("{count} refused", { count: refused }),
    progress.held && t("{count} held for your answer", { count: progress.held }),
  ];
  find("span", "outbox").textContent = listed(outbox);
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
    expired &&
      plural(
        expired,
        "up to {count} message expired before you fetched them",
        "up to {count} messages expired before you fetched them",
      ),
    dropped &&
      plural(
        dropped,
        "{count} message dropped by another of your devices",
        "{count} messages dropped by another of your devices",
      ),
    progress.unopened &&
      plural(
        progress.unopened,
        "{count} message will open when you upgrade Swarmpost",
        "{count} messages will open when you upgrade Swarmpost",
      ),
    losses && t("The network gave up some mail after a failure"),
  ];
  find("span", "missed").textContent = missed.filter(Boolean).join(" · ");
  find("span", "waiting").textContent = files_expire_at
    ? plural(
        files_waiting,
        "{count} file not fetched; the first expires {time}",
        "{count} files not fetched; the first expires {time}",
        { time: time(files_expire_at) },
      )
    : "";
  const used = t("{sent} sent, {received} received", {
    sent: size(progress.bytes_sent),
    received: size(progress.bytes_received),
  });
  find("span", "used").textContent = progress.low_data ? `${t("Low-data mode")} · ${used}` : used;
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
