// Follows the program's state, and redraws on each change.

import { showBoard } from "./board.js";
import { withUnsent } from "./composer.js";
import { showConversations } from "./conversations.js";
import { fromCore } from "./core-words.js";
import { showCourier } from "./courier.js";
import { showDevices } from "./devices.js";
import { showDialogs } from "./dialogs.js";
import { attempt, find } from "./dom.js";
import "./focus.js";
import "./language-choice.js";
import { go, openKey, whenMoved } from "./navigation.js";
import { showNeeds } from "./needs.js";
import { loadNotes } from "./notes.js";
import { showOwed } from "./owed.js";
import { showRollCalls } from "./roll-calls.js";
import { showHits } from "./search.js";
import { showTimer } from "./seizure.js";
import { shell } from "./shell.js";
import { showStaff } from "./staff.js";
import { showLink, showStatus } from "./status.js";
import { showElsewhere, showThread } from "./thread.js";

/** A catch-up changes the state far more often than anyone can read it. */
const REDRAW_MILLISECONDS = 150;
const RETRY_MILLISECONDS = 2000;

/** @type {import("./api.js").State | undefined} */
let state;
/**
 * Why the state may be out of date.
 * @type {string | undefined}
 */
let trouble;

const draw = attempt(async () => {
  if (!state) return;
  const key = openKey();
  const conversations = withUnsent(state.conversations, state.unqueued);
  const open = conversations.find((conversation) => conversation.key === key);
  const unread = state.conversations.filter((conversation) => conversation.unread > 0).length;
  document.title = unread ? `(${unread}) Swarmpost` : "Swarmpost";
  showConversations(conversations, key);
  const isByCourier = !!state.courier && !state.online;
  showRollCalls(
    state.roll_calls.map((one) => ({ ...one, isByCourier })),
    open,
  );
  showBoard(state);
  showNeeds(state.needs);
  showHits(state.change);
  showElsewhere(conversations.filter((other) => other !== open));
  showStatus(state, trouble);
  showDialogs(state, open);
  showDevices(state);
  showCourier(state);
  showTimer(open);
  await Promise.all([showThread(open, state), showOwed(state, open), showStaff(state)]);
});

whenMoved(draw);
document.onvisibilitychange = find("input", "search").oninput = draw;

document.onkeydown = (event) => {
  if (event.key !== "Escape" || event.isComposing || document.querySelector("dialog[open], :popover-open")) return;
  go("");
  find("input", "search").focus();
};

for (;;) {
  let pause = REDRAW_MILLISECONDS;
  try {
    const next = await shell.nextState(trouble ? undefined : state?.change);
    await loadNotes();
    [state, trouble] = [next ?? state, undefined];
    if (next) await draw();
  } catch (error) {
    trouble = fromCore(error instanceof Error ? error.message : String(error));
    showLink(false, trouble);
    // The web app's next request waits for its core by itself.
    if (Object(error).cause !== "no core") pause = RETRY_MILLISECONDS;
  }
  await new Promise((resolve) => setTimeout(resolve, pause));
}
