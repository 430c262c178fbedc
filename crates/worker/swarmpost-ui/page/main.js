// Follows the program's state, and redraws on each change. The open conversation is named in the URL's fragment.

import { withUnsent } from "./composer.js";
import { showConversations } from "./conversations.js";
import { showDialogs } from "./dialogs.js";
import { attempt, find } from "./dom.js";
import "./focus.js";
import { showOwed } from "./owed.js";
import { shell } from "./shell.js";
import { showLink, showStatus } from "./status.js";
import { showThread } from "./thread.js";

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
  const key = location.hash.slice(1);
  const conversations = withUnsent(state.conversations, state.unqueued);
  const open = conversations.find((conversation) => conversation.key === key);
  const unread = state.conversations.filter((conversation) => conversation.unread > 0).length;
  document.title = unread ? `(${unread}) Swarmpost` : "Swarmpost";
  showConversations(conversations, key);
  showStatus(state, trouble);
  showDialogs(state, open);
  await Promise.all([showThread(open, state.address), showOwed(state, open)]);
});

window.onhashchange = document.onvisibilitychange = find("input", "search").oninput = draw;

// `hashchange` comes a moment after the click. What was typed or attached meanwhile would go to the conversation before.
document.onclick = (event) => {
  const link = event.target instanceof Element && event.target.closest('a[href^="#"]');
  if (!(link instanceof HTMLAnchorElement) || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  location.hash = link.hash;
  draw();
};

document.onkeydown = (event) => {
  if (event.key !== "Escape" || document.querySelector("dialog[open], :popover-open")) return;
  location.hash = "";
  draw().then(() => find("input", "search").focus());
};

for (;;) {
  let pause = REDRAW_MILLISECONDS;
  try {
    const next = await shell.nextState(trouble ? undefined : state?.change);
    [state, trouble] = [next ?? state, undefined];
    if (next) await draw();
  } catch (error) {
    trouble = error instanceof Error ? error.message : String(error);
    showLink(false, trouble);
    pause = RETRY_MILLISECONDS;
  }
  await new Promise((resolve) => setTimeout(resolve, pause));
}
