// Who has answered one of the worker's own roll calls.

import { call } from "./api.js";
import { postWords } from "./core-words.js";
import { ask, attempt, fill, find, make, showAll, submitsOnce } from "./dom.js";
import { nameOr, time } from "./format.js";
import { digits, plural, t } from "./language.js";
import { offerSpeech } from "./recorder.js";
import { save } from "./save.js";

/**
 * @typedef {object} Person
 * @property {keyof STATES} state
 * @property {string | null} address
 * @property {string | null} name
 * @property {string | null} staff_id
 * @property {string | null} office
 * @property {number | null} version
 * @property {number | null} answered_version
 * @property {boolean} behind
 * @property {number | null} answered_at
 * @property {string} note
 * @property {import("./roll-calls.js").Position | null} position
 * @property {boolean} member
 * @property {boolean} disputed
 * @property {boolean} has_written
 * @property {boolean} revoked
 * @property {boolean} signed_out
 * @property {import("./roll-calls.js").Answer[]} earlier
 *
 * @typedef {object} Board
 * @property {import("./roll-calls.js").RollCall} call
 * @property {{number: number, issued_at: number, text: string | null, held_by: number}[]} versions
 * @property {Record<string, number>} counts
 * @property {boolean} partial
 * @property {(keyof GAPS)[]} gaps
 * @property {number} unknown_left_out
 * @property {Person[]} people
 * @property {number} left_out
 */

const STATES = {
  needs_help: t("Need help"),
  silent: t("Silent"),
  unreachable: t("Unreachable"),
  has_it: t("Have it"),
  safe: t("Safe"),
};
const GAPS = {
  mailbox_was_full: t("Answers may be missing, calls for help too: your mailbox has been too full to take them."),
  missed_mail: t("Answers may be missing: this device has missed some mail, or has yet to sync."),
  checking: t("Answers may change: a sign-out or a revocation is being checked."),
  later_version: t("Answers may change: a member has a later version of the order."),
  unknown_people: t("People may be missing: this device does not know everybody who was called."),
  not_caller: t("Answers may be missing: you can no longer call the roll in that group."),
};
const PAGE_PEOPLE = 50;
/** A large board is slow to make, and must leave the core time to take answers in. */
const REST_FACTOR = 4;
/** A quiet link does not show that nothing has come, so an open board asks this often. */
const ASKING_MILLISECONDS = 60_000;

const [dialog, choice, box] = [find("dialog", "board"), find("select", "board-choice"), find("input", "board-search")];

const spokenCorrection = offerSpeech(find("textarea", "correction"));

let [number, limit, change] = [0, PAGE_PEOPLE, 0];
let [isRunning, isStale, wake] = [false, false, () => {}];

/** @param {import("./roll-calls.js").RollCall} one */
export const asOf = ({ as_of }) => (as_of ? t("as of {time}", { time: time(as_of) }) : t("before any fetch"));

const askForAnswers = () => dialog.open && void call("Fetch", { ticket: null }).catch(() => {});
setInterval(askForAnswers, ASKING_MILLISECONDS);

/** @param {import("./api.js").State} state */
export function showBoard(state) {
  const own = state.roll_calls.filter(({ yours }) => yours);
  const options = own.map((one) => ({
    value: String(one.number),
    text: `${time(one.called_at)} · ${one.group ?? ""}`,
  }));
  showAll(choice, options, (option) => make("option", option));
  choice.value = String(number);
  if (!choice.value) dialog.close();
  if (dialog.open && state.change !== change) refresh();
  change = state.change;
}

/** @param {number} which */
export function openBoard(which) {
  [number, limit, box.value, choice.value] = [which, PAGE_PEOPLE, "", String(which)];
  for (const id of ["board-versions", "board-counts", "board-people"]) find("ul", id).replaceChildren();
  for (const id of ["board-order", "board-as-of", "board-warnings", "board-state"]) find("p", id).textContent = "";
  if (!dialog.open) dialog.showModal();
  askForAnswers();
  refreshNow();
}

function refreshNow() {
  refresh();
  wake();
}

const refresh = attempt(async () => {
  isStale = true;
  if (isRunning) return;
  isRunning = true;
  try {
    while (isStale && dialog.open) {
      isStale = false;
      const [began, asked] = [performance.now(), [number, box.value, limit].join()];
      /** @type {Board} */
      const board = await call("GetBoard", { number, search: box.value, limit });
      if (board.call.number === number) show(board);
      if (asked !== [number, box.value, limit].join()) continue;
      await new Promise((resolve) =>
        setTimeout((wake = () => resolve(null)), REST_FACTOR * (performance.now() - began)),
      );
    }
  } finally {
    isRunning = false;
  }
});

/** @param {Board} board */
function show({ call: one, versions, counts, partial, gaps, people, left_out, unknown_left_out }) {
  const deleted = t("It was deleted here, so this has only those who have replied since.");
  fill(find("p", "board-order"), partial ? deleted : postWords(one.text ?? "") || (one.file && t("Voice note")));
  const isUnsent = ["queued", "unknown", "refused"].includes(one.state ?? "");
  const change = one.closed ? t("Closed") : versions.length > 1 && t("Version {version}", { version: versions.length });
  const answers = t("Answers {when}.", { when: asOf(one) });
  find("p", "board-as-of").textContent = change && !isUnsent ? `${change}. ${answers}` : answers;
  showAll(find("ul", "board-versions"), versions.length > 1 ? versions.toReversed() : [], (version) =>
    make(
      "li",
      {},
      t("Version {version}, {time}: held by {count}", {
        version: version.number,
        time: time(version.issued_at),
        count: version.held_by,
      }),
      (one.closed || version.number < versions.length) && make("bdi", {}, version.text ?? ""),
    ),
  );
  find("button", "remind").hidden = one.closed || one.replaced_by !== null || one.text === null;
  find("button", "close-call").hidden = one.closed || one.group === null;
  find("button", "correct").hidden = one.group === null;
  find("button", "correct").onclick = () => askForCorrection(one.closed ? "" : (one.text ?? ""));
  const warnings = [
    !one.closed && one.replaced_by !== null && t("A later roll call has taken its place."),
    isUnsent && t("Your latest post to this roll call is not sent yet."),
    ...gaps.map((gap) => GAPS[gap]),
    unknown_left_out &&
      plural(
        unknown_left_out,
        "{count} more unknown address asks for help. Somebody may be making them up.",
        "{count} more unknown addresses ask for help. Somebody may be making them up.",
      ),
  ].filter(Boolean);
  find("p", "board-warnings").textContent = warnings.join(" ");
  const totals = Object.entries(STATES)
    .map(([state, words]) => ({ state, words, many: counts[state] }))
    .filter(({ state, many }) => many || state !== "unreachable");
  showAll(find("ul", "board-counts"), totals, ({ state, words, many }) =>
    make("li", { className: state }, make("strong", {}, digits(many)), ` ${words}`),
  );
  const rows = people.flatMap((one, place) => (one.state === people[place - 1]?.state ? [one] : [one.state, one]));
  showAll(find("ul", "board-people"), rows, (row) =>
    typeof row === "string" ? make("li", { className: row }, make("h3", {}, STATES[row])) : draw(row),
  );
  Object.assign(find("button", "board-more"), {
    hidden: !left_out,
    textContent: t("Show more ({count})", { count: left_out }),
  });
}

/** @param {Person} person */
function draw(person) {
  const { name, address, staff_id, office, answered_at, note, position, member, disputed, has_written } = person;
  const details = [staff_id, office, answered_at && time(answered_at)].filter(Boolean).join(" · ");
  const isOutdated = person.state !== "needs_help" && person.state !== "safe";
  const remarks = [
    person.behind && t("Has only version {version}.", { version: person.version ?? 0 }),
    isOutdated &&
      !!person.answered_version &&
      t("Said safe to version {version}.", { version: person.answered_version }),
    !member && (address ? t("Not in the group.") : t("Has not enrolled.")),
    disputed && t("A revoked or uninformed device of theirs says safe."),
    has_written && t("Has written to you since."),
    person.revoked && (answered_at ? t("Revoked, so this may be a thief’s word.") : t("Revoked.")),
    person.signed_out && t("From a signed-out device, so this may be a thief’s word."),
    // Beside Arabic, a latitude and a longitude would change places.
    ...person.earlier.map((said) =>
      t("Also said: {words}", { words: `${said.note} \u2066${Object.values(said.position ?? {}).join(", ")}\u2069` }),
    ),
  ];
  return make(
    "li",
    { className: "person" },
    make("bdi", {}, nameOr(name, address ?? "")),
    make("small", {}, details),
    !!note && make("p", { dir: "auto" }, note),
    position && make("p", {}, make("code", {}, `${position.latitude}, ${position.longitude}`)),
    ...remarks.map((remark) => remark && make("p", { className: "warning" }, remark)),
  );
}

/** @param {string} text */
function askForCorrection(text) {
  const [correcting, words] = [find("dialog", "correcting"), find("textarea", "correction")];
  words.value = text;
  submitsOnce(find("form", "correction-form"), async () => {
    await call("CorrectSafetyCall", { number, order: words.value, voice: await spokenCorrection() });
    correcting.close();
  });
  correcting.showModal();
}

box.oninput = refreshNow;
choice.onchange = () => openBoard(Number(choice.value));
find("button", "board-more").onclick = () => {
  limit *= 2;
  refreshNow();
};
find("button", "remind").onclick = attempt(async () => {
  if (!(await ask(t("Show the order again to all who have not answered?"), t("Remind")))) return;
  await call("RemindSilent", { number });
  find("p", "board-state").textContent = t("The reminder is queued.");
});
find("button", "close-call").onclick = attempt(async () => {
  if (!(await ask(t("Take this order off every member’s screen? Calls for help still reach you."), t("Close it"))))
    return;
  await call("CloseSafetyCall", { number });
});
find("button", "export-board").onclick = attempt(async () => {
  const name = `roll-call-${number}.csv`;
  save(new Blob([await call("ExportBoard", { number })], { type: "text/csv" }), name);
});
find("button", "delete-board").onclick = attempt(async () => {
  if (
    !(await ask(
      t("Delete this roll call and its answers from this device? Members keep its order unless you close it first."),
      t("Delete"),
    ))
  )
    return;
  dialog.close();
  await call("DeleteSafetyCall", { number });
});
