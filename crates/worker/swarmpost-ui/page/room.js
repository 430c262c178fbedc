// Says that the worker's own mailbox is full, and makes room in it.

import { call } from "./api.js";
import { ask, attempt, find } from "./dom.js";
import { t } from "./language.js";

const STATES = {
  enough: "",
  little: t("Your mailbox is nearly full, and may refuse large files."),
  only_short: t("Your mailbox is full, and takes only short messages for a while."),
  exhausted: t("Your mailbox is full, and refuses all mail but answers to roll calls."),
};
const POLL_MILLISECONDS = 200;

const button = find("button", "make-room");

/** @param {import("./api.js").State} state */
export function showRoom({ progress: { room } }) {
  const words = find("span", "room");
  if (words.textContent !== STATES[room]) words.textContent = STATES[room];
  button.hidden = room === "enough";
}

/** @param {"Fetch" | "DropFetched"} request */
async function finish(request) {
  for (let step = await call(request, { ticket: null }); "UnderWay" in step;) {
    await new Promise((resolve) => setTimeout(resolve, POLL_MILLISECONDS));
    step = await call(request, { ticket: step.UnderWay });
  }
}

button.onclick = attempt(async () => {
  const question = t(
    "Delete from the network the mail that this device has fetched? It stays here, but your other devices and a restore cannot fetch it any more.",
  );
  if (!(await ask(question, t("Make room")))) return;
  button.disabled = true;
  try {
    await finish("DropFetched");
    await finish("Fetch");
  } finally {
    button.disabled = false;
  }
});
