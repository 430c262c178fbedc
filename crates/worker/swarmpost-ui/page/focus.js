// A button that goes once it has done its work would take the keyboard's place with it.

import { find } from "./dom.js";

/** @type {Element | undefined} */
let focused;

document.addEventListener("focusin", ({ target }) => (focused = target instanceof Element ? target : undefined));

new MutationObserver(() => {
  if (!focused || focused.checkVisibility() || ![focused, document.body].includes(document.activeElement ?? focused))
    return;
  // Neither does anything on a stray Enter that cannot be undone.
  const done = [...document.querySelectorAll("dialog[open] [data-closes]")].at(-1);
  const places = [done, find("div", "scroller"), find("aside", "roll-calls"), document.querySelector("nav")];
  Object(places.find((place) => place?.checkVisibility())).focus?.({ preventScroll: true });
}).observe(document.body, { subtree: true, childList: true, attributeFilter: ["hidden", "open"] });
