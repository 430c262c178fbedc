// One message, with its file and its state.

import { call, fileOf } from "./api.js";
import { openChange } from "./change.js";
import { replyTo, writeAgain } from "./composer.js";
import { fromCore, postWords } from "./core-words.js";
import { ask, attempt, make } from "./dom.js";
import { because, isolated, nameOr, period, size, time } from "./format.js";
import { t } from "./language.js";
import { withLinks } from "./links.js";
import { bestOf, picture } from "./picture.js";
import { drawRelations } from "./quotes.js";
import { save } from "./save.js";
import { shell } from "./shell.js";
import { view } from "./viewer.js";
import { fileTitle, isVoice, playButton } from "./voice.js";

/** @import { Attachment, Entry } from "./api.js" */

/** The core's reason for a file that another of the worker's devices has. Nothing is lost. */
const ELSEWHERE = /^it is not on this device;/;
const STATES = {
  received: t("From another of your devices"),
  queued: t("Queued"),
  unknown: t("Not confirmed yet, trying again"),
  refused: t("Refused"),
  saved: t("✓ Saved"),
  cancelled: t("Cancelled"),
  failed: t("Damaged on this device: send it again"),
};

const RECEIPTS = {
  delivered: t("✓✓ Delivered"),
  acknowledged: t("✓✓ They said “Got it”"),
  expired: t("Expired, not confirmed"),
};

/**
 * @param {Entry} entry
 * @param {{inGroup: boolean, me: string, isOver: boolean, mayWrite: boolean, isCleared: boolean}} where It `isOver` if the worker is out
 *   of that group.
 * @param {(row: number) => Promise<void>} goTo Shows another message.
 */
export function drawMessage(entry, where, goTo) {
  const { row, from, from_name, text, cut, written_at, state, resend, receipt, file } = entry;
  const reason = fromCore(entry.reason ?? "");
  const urgent = entry.urgent && !entry.superseded;
  const { inGroup, me, isOver, mayWrite } = where;
  const mine = state !== "received" || (inGroup && from === me);
  const owner = isolated(entry.doubted_name ?? t("its owner"));
  const doubts = {
    revoked: t("This address is revoked. It was that of {owner}.", { owner }),
    signed_out: t("From a device that {owner} has signed out.", { owner }),
    unchecked: t("Not known to be from {owner}.", { owner }),
  };
  let label = state === "queued" && where.isCleared ? t("Not sent, and lost if this tab closes") : STATES[state];
  if (state === "refused") label = isOver ? because(label, reason) : t("Refused: {reason}. Trying again", { reason });
  if (state === "unknown") label = because(label, reason);
  if (state === "failed" && reason) label = t("Not sent: {reason}", { reason });
  if (state === "cancelled" && reason) label = t("Stopped, but {reason}", { reason });
  const remove = attempt(async () => {
    if (!(await ask(t("Delete this message from this device?"), t("Delete")))) return;
    const staying = await shell.erase(row);
    const files = staying.join(", ");
    if (files) throw new Error(t("Deleted, but these files stay, and may still hold it: {files}", { files }));
  });
  const unsent = ["queued", "unknown", "refused"].includes(resend ?? state);
  if (resend && unsent) label = because(t("{state}, sending again", { state: label }), reason);
  if (resend === "failed" && reason) label = t("Not sent again: {reason}", { reason });
  if (receipt) label = RECEIPTS[receipt];
  const isWrong = receipt ? receipt === "expired" : state === "refused";
  // A reply to a roll call would pass for an answer, and reach no board.
  const mayReply = mayWrite && !entry.is_order && !entry.superseded && state !== "cancelled";
  // From the box, a correction would go as a plain message, and leave the first words standing.
  const mayRewrite = mayWrite && state === "cancelled" && !entry.is_order && !entry.revises && (!!text || !!file);
  const mayResend = entry.may_resend || (resend === "failed" && file?.state !== "deleted" && !entry.superseded);
  /**
   * @param {string} name
   * @param {() => unknown} act
   */
  const action = (name, act) =>
    make("button", { className: "quiet action", tabIndex: -1, onclick: attempt(act) }, name);
  return make(
    "li",
    {
      id: `m${row}`,
      className: `message ${state}${mine ? " mine" : ""}${urgent ? " urgent" : ""}${entry.superseded ? " superseded" : ""}`,
    },
    urgent && make("p", { className: "alarm" }, t("Urgent")),
    inGroup && !mine && make("p", { className: "sender", title: from }, make("bdi", {}, nameOr(from_name, from))),
    !!entry.doubt && make("p", { className: "warning" }, doubts[entry.doubt]),
    ...drawRelations(entry, where, goTo),
    file && drawFile(entry, file),
    unsent && !!file?.done_bytes && make("progress", { value: file.done_bytes / file.bytes, ariaLabel: t("Sending") }),
    text !== "" &&
      make("p", { className: "text", dir: "auto" }, ...withLinks(inGroup ? postWords(text) : text), !!cut && "…"),
    !!cut && make("button", { onclick: attempt(() => saveText(row)) }, t("Save the whole text")),
    !!entry.may_acknowledge &&
      mayWrite &&
      make(
        "button",
        { className: "primary got-it", onclick: attempt(() => call("Acknowledge", { row })) },
        t("Got it"),
      ),
    make(
      "p",
      { className: "meta" },
      time(written_at),
      !!entry.disappears_after && ` · ${t("Disappears after {period}", { period: period(entry.disappears_after) })}`,
      mine && make("span", { className: isWrong ? "danger" : "" }, ` · ${label}`),
      !mine && !!receipt && ` · ${t("You said “Got it”")}`,
      mayRewrite && make("button", { onclick: attempt(() => writeAgain(entry)) }, t("Write it again")),
      mayResend && make("button", { onclick: attempt(() => call("Resend", { row })) }, t("Send again")),
      make(
        "span",
        { className: "actions" },
        mayReply && action(t("Reply"), () => replyTo(row)),
        mayWrite && !!entry.may_revise && action(t("Change"), () => openChange(entry)),
        unsent
          ? make("button", { onclick: attempt(() => call("Cancel", { row })) }, t("Cancel"))
          : make("button", { className: "quiet action delete", tabIndex: -1, onclick: remove }, t("Delete")),
      ),
    ),
  );
}

/**
 * Only one of the messages' actions is a tab stop. The arrow keys lead to that message's others, and to other messages'.
 * @param {HTMLElement} list
 */
export function offerOneAction(list) {
  const actionsIn = (/** @type {Element} */ item) =>
    [...item.querySelectorAll("button")].filter((one) => one.matches(".action"));
  actionsIn(list).forEach((button, place, all) => (button.tabIndex = place === all.length - 1 ? 0 : -1));
  list.onkeydown = (event) => {
    const rows = [...list.children].map(actionsIn).filter((actions) => actions.length > 0);
    const row = rows.findIndex((actions) => actions.some((button) => button === event.target));
    const forward = document.dir === "rtl" ? -1 : 1;
    const [down, along] =
      { ArrowDown: [1, 0], ArrowUp: [-1, 0], ArrowRight: [0, forward], ArrowLeft: [0, -forward] }[event.key] ?? [];
    if (row < 0 || down === undefined) return;
    event.preventDefault();
    const place = rows[row].findIndex((button) => button === event.target);
    (down ? rows[row + down]?.at(-1) : rows[row][place + along])?.focus();
  };
}

/** @param {number} row */
async function saveText(row) {
  save(new Blob([(await call("GetLine", { row })).text], { type: "text/plain" }), "message.txt");
}

/**
 * @param {Entry} entry
 * @param {Attachment} file
 */
function drawFile(entry, { name, bytes, done_bytes, state, expires_at, reason, may_unpack }) {
  const [{ row }, best] = [entry, bestOf(entry)];
  const title = [make("bdi", {}, fileTitle(name)), ` (${size(bytes)})`];
  const [open, fetchNow] = [attempt(() => view(entry)), attempt(() => call("RequestFile", { row }))];
  const earlier = document.querySelector(`#m${row} .picture img`);
  const box = make("div", { className: "file" }, !!best && picture(best, open, earlier));
  if (state === "here") {
    const onclick = attempt(async () => save(await fileOf(row), name));
    if (isVoice(name)) box.append(playButton(row, () => fileOf(row)));
    box.append(make("button", { className: "save", onclick }, ...title));
  } else if (state === "fetching") {
    box.append(...title, make("progress", { value: done_bytes / bytes, ariaLabel: t("Fetching") }));
    box.append(make("button", { className: "quiet", onclick: fetchNow }, t("Get this first")));
  } else if (state === "waiting") {
    box.append(...title, make("button", { onclick: fetchNow }, t("Fetch")));
    if (expires_at) box.append(make("p", { className: "warning" }, t("Expires {time}", { time: time(expires_at) })));
  } else if (state === "deleted") {
    box.append(...title, make("p", {}, t("Deleted from this device")));
  } else if (ELSEWHERE.test(reason ?? "")) {
    box.append(...title, make("p", {}, t("Not on this device. A backup from one that has it brings it.")));
  } else {
    const gone = because(t("No longer available"), fromCore(reason ?? ""));
    const why = t("{gone}. Ask for it to be sent again.", { gone });
    box.append(...title, make("p", { className: "warning" }, why));
    const onclick = attempt(async () => {
      await fileOf(row);
      await call("NoteUnpacking", { row, worked: true });
    });
    if (may_unpack) box.append(make("button", { onclick }, t("Try again")));
  }
  return box;
}
