// Roll calls: starting one, and the orders that stay on top until they are answered.

import { call, keyBytes } from "./api.js";
import { openBoard } from "./board.js";
import { attempt, find, make, showAll, submitsOnce } from "./dom.js";
import { isolated, nameOr, time } from "./format.js";

/**
 * @typedef {{latitude: number, longitude: number}} Position
 * @typedef {{needs_help: boolean, note: string, position: Position | null}} Answer
 * @typedef {"waiting" | "queued" | "refused" | "saved" | "withheld"} AnswerState
 * @typedef {{state: AnswerState, leaves_at: number | null, reason: string | null}} Fate
 *
 * @typedef {object} RollCall
 * @property {number} number
 * @property {string} key
 * @property {string | null} group
 * @property {string} from
 * @property {string | null} from_name
 * @property {boolean} yours
 * @property {number} called_at
 * @property {string | null} text
 * @property {import("./api.js").Entry["state"] | null} state
 * @property {boolean} open
 * @property {(Answer & Fate) | null} answer
 * @property {number} in_need
 */

const LOCATING_MILLISECONDS = 30_000;

const [note, place] = [find("textarea", "answer-note"), find("input", "answer-position")];

/**
 * @param {RollCall[]} calls The latest first.
 * @param {import("./api.js").Conversation | undefined} open
 */
export function showRollCalls(calls, open) {
  const made = calls.filter(({ state }) => state !== "cancelled");
  const shown = calls.filter((one) => {
    const isPressing = one.open || one.in_need > 0 || (one.answer && one.answer.state !== "saved");
    const isLatest = () => one === made.find(({ key, yours }) => key === one.key && yours === one.yours);
    return isPressing || one.answer?.needs_help || (one.key === open?.key && isLatest());
  });
  shown.sort((one, other) => Number(other.open) - Number(one.open));
  find("aside", "roll-calls").hidden = shown.length === 0;
  showAll(find("aside", "roll-calls"), shown, draw);

  find("button", "call-roll").hidden = !open?.group?.you_are_admin;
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
  const { number, yours, answer } = one;
  const caller = yours ? "Your roll call" : `Roll call by ${isolated(nameOr(one.from_name, one.from))}`;
  /** @param {boolean} needs_help */
  const give = (needs_help) => call("AnswerSafetyCall", { number, answer: { needs_help, position: null } });
  const buttons = yours
    ? [button("Board", () => openBoard(number))]
    : answer
      ? [answer.state === "waiting" && button("Send now", sendNow), button("Change or add", () => askForAnswer(one))]
      : [
          button("I am safe", () => give(false), "primary"),
          button("I need help", () => give(true), "primary alarm"),
          button("More…", () => askForAnswer(one)),
        ];
  const isAlarming = one.in_need > 0 || answer?.state === "queued" || answer?.state === "refused";
  return make(
    "section",
    {},
    make("h2", {}, `${caller} in ${isolated(one.group ?? "")} · ${time(one.called_at)}`),
    !yours && !answer && make("p", { className: "order", dir: "auto" }, one.text ?? "Are you safe?"),
    make("div", {}, make("span", { role: "status", className: isAlarming ? "danger" : "" }, standing(one)), ...buttons),
  );
}

/** @param {RollCall} one */
function standing({ yours, state, in_need, answer }) {
  if (in_need > 0) return `${in_need.toLocaleString()} in need of help`;
  if (yours && (state === "cancelled" || state === "failed")) return "Not sent.";
  if (yours) return [null, "saved", "received"].includes(state) ? "No call for help so far." : "Not sent yet.";
  if (!answer) return "";
  const fate = {
    waiting: `It leaves by ${time((answer.leaves_at ?? 0) + 60_000)}.`,
    queued: "Not sent yet: keep this open.",
    withheld: "Not sent, since the caller is revoked.",
    refused: `Refused: ${answer.reason}.`,
    saved: "That is saved for them.",
  }[answer.state];
  return `You ${answer.needs_help ? "need help" : "are safe"}. ${fate}`;
}

/** @param {RollCall} one */
function askForAnswer({ number, answer }) {
  const [dialog, form] = [find("dialog", "answering"), find("form", "answer-form")];
  find("input", "answer-safe").checked = answer?.needs_help === false;
  find("input", "answer-help").checked = answer?.needs_help === true;
  note.value = answer?.note ?? "";
  place.value = answer?.position ? `${answer.position.latitude}, ${answer.position.longitude}` : "";
  submitsOnce(form, async () => {
    const needs_help = find("input", "answer-help").checked;
    await call("AnswerSafetyCall", { number, answer: { needs_help, note: note.value, position: typedPosition() } });
    dialog.close();
  });
  dialog.showModal();
}

function typedPosition() {
  if (!place.value.trim()) return null;
  const degrees = place.value
    .trim()
    .replaceAll("−", "-")
    .split(/\s*,\s*|\s+/);
  if (degrees.length !== 2 || !degrees.every((text) => text && Number.isFinite(Number(text)))) {
    throw new Error("A position is a latitude and a longitude, such as -1.68, 29.23");
  }
  return { latitude: Number(degrees[0]), longitude: Number(degrees[1]) };
}

find("button", "locate").onclick = attempt(async () => {
  place.placeholder = "Locating…";
  /** @type {GeolocationPosition} */
  const { coords } = await new Promise((resolve, reject) => {
    const fail = () => reject(new Error("This device gave no position. Type it, or say in the note where you are."));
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
  find("h2", "calling-title").textContent = `Roll call in ${isolated(name)}`;
  form.reset();
  submitsOnce(form, async () => {
    await call("StartSafetyCall", { group: { Key: keyBytes(key) }, order: find("textarea", "order").value });
    dialog.close();
  });
  dialog.showModal();
}
