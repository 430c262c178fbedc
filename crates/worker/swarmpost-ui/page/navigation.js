// Which conversation is open. The URL's fragment names it, and a phone's back button leads to the list and then out.

// The web app first takes an invite out of the fragment.
import "./shell.js";

/** Marks the entry of the browser's history that has the list before it. */
const OPENED = "opened";

let key = location.hash.slice(1);
/** Going back takes a moment, in which the worker may open another. */
let isGoingBack = false;
let onMove = () => {};

export const openKey = () => key;

/** @param {() => void} draw */
export function whenMoved(draw) {
  onMove = draw;
}

/**
 * It takes effect at once, so that nothing which is typed next goes to the conversation before.
 * @param {string} next None for the list.
 */
export function go(next) {
  key = next;
  record();
  onMove();
}

function record() {
  if (isGoingBack) return;
  const isOpened = history.state === OPENED;
  if (key) history[isOpened ? "replaceState" : "pushState"](OPENED, "", `#${key}`);
  else if (!isOpened) history.replaceState(null, "", location.pathname);
  else {
    isGoingBack = true;
    history.back();
  }
}

addEventListener("popstate", () => {
  if (isGoingBack) {
    isGoingBack = false;
    return record();
  }
  key = location.hash.slice(1);
  onMove();
});

document.addEventListener("click", (event) => {
  const link = event.target instanceof Element && event.target.closest('a[href^="#"]');
  if (!(link instanceof HTMLAnchorElement) || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(link.hash.slice(1));
});
