// Roll calls: starting one, and the orders that stay on top until they are answered.

import { call, fileOf, keyBytes } from "./api.js";
import { asOf, openBoard } from "./board.js";
import { fromCore } from "./core-words.js";
import { attempt, find, make, showAll, submitsOnce } from "./dom.js";
import { isolated, nameOr, time } from "./format.js";
import { plural, t } from "./language.js";
import { offerSpeech } from "./recorder.js";
import { playButton } from "./voice.js";

/**
 * @typedef {{latitude: number, longitude: number}} Position
 * @typedef {{needs_help: boolean, note: string, position: Position | null}} Answer
 * @typedef {"waiting" | "queued" | "refused" | "saved" | "withheld"} AnswerState
 * @typedef {{outdated: boolean, state: AnswerState, leaves_at: number | null, reason: string | null}} Fate
 *
 * @typedef {object} RollCall
 * @property {boolean} [isByCourier] The page adds whether the device has no link, and has been using a courier.
 * @property {number} number
 * @property {string} key
 * @property {string | null} group
 * @property {string} from
 * @property {string | null} from_name
 * @property {boolean} yours
 * @property {number} called_at
 * @property {string} version
 * @property {number | null} corrected_at
 * @property {boolean} closed
 * @property {number | null} replaced_by
 * @property {boolean} ended
 * @property {number | null} row
 * @property {string | null} text
 * @property {import("./api.js").Attachment | null} file Its voice note.
 * @property {import("./api.js").Entry["state"] | null} state
 * @property {boolean} open
 * @property {(Answer & Fate) | null} answer
 * @property {number} in_need
 * @property {number | null} as_of
 */

const LOCATING_MILLISECONDS = 30_000;
const NOTE_BYTES_MAX = 500;

const spokenOrder = offerSpeech(find("textarea", "order"));
const [note, place] = [find("textarea", "answer-note"), find("input", "answer-position")];

/**
 * @param {RollCall[]} calls The latest first.
 * @param {import("./api.js").Conversation | undefined} open
 */
export function showRollCalls(calls, open) {
  const made = calls.filter(({ state }) => state !== "cancelled");
  const asking = new Set(calls.filter((one) => one.open).map(({ key }) => key));
  /** @param {RollCall} one */
  const isSaidLater = (one) => calls.some(({ number, answer }) => number === one.replaced_by && answer?.needs_help);
  const shown = calls.filter((one) => {
    const isPressing = one.open || one.in_need > 0 || (one.answer && one.answer.state !== "saved");
    const isLatest = () => {
      const alike = made.filter(({ key, yours }) => key === one.key && yours === one.yours);
      return one === (alike.find(({ number }) => number === alike[0].replaced_by) ?? alike[0]);
    };
    // An earlier order of a group is never shown without its latest.
    const isWatched = one.key === open?.key || (!one.yours && asking.has(one.key));
    return isPressing || (one.answer?.needs_help && !isSaidLater(one)) || (isWatched && isLatest());
  });
  shown.sort((one, other) => Number(asking.has(other.key)) - Number(asking.has(one.key)));
  find("aside", "roll-calls").hidden = shown.length === 0;
  showAll(find("aside", "roll-calls"), shown, draw);

  find("button", "call-roll").hidden = !open?.group?.may_call_roll;
  find("button", "call-roll").onclick = () => open && askForOrder(open.key, open.name ?? "");
  // A phone that is put away may not run this page again for hours.
  onHidden = calls.some(({ yours }) => !yours) ? () => void sendNow().catch(() => {}) : () => {};
}

const sendNow = () => call("SendReplies", { unless_staying: false });
let onHidden = () => {};
document.addEventListener("visibilitychange", () => document.hidden && onHidden());

/**
 * @param {string} words
 * @param {() => unknown} work
 */
const button = (words, work, className = "") =>
  make("button", { type: "button", className, onclick: attempt(work) }, words);

/** @param {RollCall} one */
function draw(one) {
  const { number, version, yours, answer, closed, corrected_at } = one;
  const names = { name: isolated(nameOr(one.from_name, one.from)), group: isolated(one.group ?? "") };
  const title = yours ? t("Your roll call in {group}", names) : t("Roll call by {name} in {group}", names);
  // The caller must not lose the note and position of somebody who still needs help.
  const need = answer?.needs_help ? answer : { note: "", position: null };
  /** @param {Answer} answer */
  const give = (answer) => call("AnswerSafetyCall", { number, version, answer });
  const stands = !closed && one.replaced_by === null && !one.ended;
  const buttons = yours
    ? [button(t("Board"), () => openBoard(number))]
    : answer && !one.open
      ? [
          answer.state === "waiting" && button(t("Send now"), sendNow),
          button(t("Change or add"), () => askForAnswer(one)),
        ]
      : [
          stands && button(t("I am safe"), () => give({ needs_help: false, note: "", position: null }), "primary"),
          button(
            answer?.needs_help ? t("I still need help") : t("I need help"),
            () => give({ needs_help: true, note: need.note, position: need.position }),
            stands ? "primary alarm" : "",
          ),
          button(t("More…"), () => askForAnswer(one)),
        ];
  const isAlarming = one.in_need > 0 || answer?.state === "queued" || answer?.state === "refused";
  const isTold = yours ? !stands && hasLeft(one) : true;
  const change = closed
    ? t("Closed: its order no longer stands.")
    : !stands
      ? one.ended
        ? t("You are out of this group, so its order no longer stands.")
        : t("A later roll call has taken its place.")
      : corrected_at &&
        (one.open && answer
          ? t("Corrected {time}. Please answer again.", { time: time(corrected_at) })
          : t("Corrected {time}.", { time: time(corrected_at) }));
  const gone = corrected_at ? t("Its words are not on this device.") : t("Are you safe?");
  return make(
    "section",
    { className: one.open ? "open" : "" },
    make("h2", {}, `${title} · ${time(one.called_at)}`),
    isTold && !!change && make("p", { className: stands ? "danger" : "" }, change),
    !yours &&
      stands &&
      (one.text !== null || !answer || one.open) &&
      make("p", { className: "order", dir: "auto" }, one.text ?? gone),
    !yours && stands && drawSpeech(one),
    make("div", {}, make("span", { role: "status", className: isAlarming ? "danger" : "" }, standing(one)), ...buttons),
  );
}

/** @param {RollCall} one */
function drawSpeech({ row, file }) {
  if (!file || !row) return null;
  const parts = {
    here: () => playButton(`order:${row}`, () => fileOf(row)),
    fetching: () => make("span", { className: "warning" }, t("The spoken order is on its way.")),
    waiting: () => button(t("Fetch the spoken order"), () => call("RequestFile", { row })),
  };
  const lost = () =>
    make("span", { className: "danger" }, t("The spoken order is not on this device. Ask for it again."));
  return make("div", {}, (Object(parts)[file.state] ?? lost)());
}

/** @param {RollCall} one */
const hasLeft = ({ state }) => [null, "saved", "received"].includes(state);

/** @param {RollCall} one */
function standing(one) {
  const { yours, state, in_need, answer } = one;
  const unsent = state === "cancelled" || state === "failed" ? t("Not sent.") : t("Not sent yet.");
  const when = asOf(one);
  if (in_need > 0) {
    const need = plural(in_need, "{count} in need of help {when}.", "{count} in need of help {when}.", { when });
    return `${need} ${hasLeft(one) ? "" : unsent}`;
  }
  if (yours && !hasLeft(one)) return unsent;
  if (yours) return one.as_of ? t("No call for help {when}.", { when }) : t("No answers have been fetched.");
  if (one.open && answer?.state === "saved") return answer.needs_help ? t("Your call for help stands.") : "";
  if (!answer) return "";
  const byCourier = one.isByCourier && t("Not confirmed yet: it goes in each file that you pack for the driver.");
  const fate = {
    waiting: byCourier || t("It leaves by {time}.", { time: time((answer.leaves_at ?? 0) + 60_000) }),
    queued: byCourier || t("Not sent yet: keep this open."),
    withheld: t("Not sent, since the caller is revoked."),
    refused: t("Refused: {reason}.", { reason: fromCore(answer.reason ?? "") }),
    saved: t("That is saved for them."),
  }[answer.state];
  return `${answer.needs_help ? t("You need help.") : t("You are safe.")} ${fate}`;
}

/** @param {string} text As an Arabic keyboard may write a position. */
const inLatinDigits = (text) =>
  text
    .replace(/[٠-٩۰-۹]/g, (digit) => String(digit.charCodeAt(0) % 16))
    .replaceAll("٫", ".")
    .replaceAll("،", ",");

/** @param {RollCall} one */
function askForAnswer({ number, version, answer }) {
  const [dialog, form] = [find("dialog", "answering"), find("form", "answer-form")];
  find("input", "answer-safe").checked = answer?.needs_help === false;
  find("input", "answer-help").checked = answer?.needs_help === true;
  note.value = answer?.note ?? "";
  place.value = answer?.position ? `${answer.position.latitude}, ${answer.position.longitude}` : "";
  submitsOnce(form, async () => {
    const needs_help = find("input", "answer-help").checked;
    const position = place.value.trim() ? await call("ReadPosition", { text: inLatinDigits(place.value) }) : null;
    await call("AnswerSafetyCall", { number, version, answer: { needs_help, note: note.value, position } });
    dialog.close();
  });
  dialog.showModal();
}

// The limit is in bytes, of which most scripts take two or three a letter. A call for help must not fail on it.
const cutNote = () => {
  const { read } = new TextEncoder().encodeInto(note.value, new Uint8Array(NOTE_BYTES_MAX));
  if (read < note.value.length) note.value = note.value.slice(0, read);
};
note.addEventListener("input", cutNote);

find("button", "locate").onclick = attempt(async () => {
  place.placeholder = t("Locating…");
  /** @type {GeolocationPosition} */
  const { coords } = await new Promise((resolve, reject) => {
    const fail = () => reject(new Error(t("This device gave no position. Type it, or say in the note where you are.")));
    navigator.geolocation.getCurrentPosition(resolve, fail, {
      enableHighAccuracy: true,
      timeout: LOCATING_MILLISECONDS,
    });
  }).finally(() => (place.placeholder = ""));
  place.value = `${coords.latitude.toFixed(5)}, ${coords.longitude.toFixed(5)}`;
});

/**
 * @param {string} key
 * @param {string} name
 */
function askForOrder(key, name) {
  const [dialog, form] = [find("dialog", "calling"), find("form", "order-form")];
  find("dialog", "details").close();
  find("h2", "calling-title").textContent = t("Roll call in {group}", { group: isolated(name) });
  form.reset();
  submitsOnce(form, async () => {
    const [order, voice] = [find("textarea", "order").value, await spokenOrder()];
    await call("StartSafetyCall", { group: { Key: keyBytes(key) }, order, voice });
    dialog.close();
  });
  dialog.showModal();
}
