// Starts the core's thread while the rest of the page loads. That thread opens no store until it is called.

import { Thread } from "./calls.js";

/** On a first visit the link is better spent on the page. */
const isDue = !document.hidden && !!navigator.serviceWorker?.controller;
/** @type {Thread | undefined} */
let early = isDue ? new Thread("worker.js", () => (early = undefined)) : undefined;

/** @param {(why: Error) => void} onEnd */
export function coreThread(onEnd) {
  const thread = early ?? new Thread("worker.js");
  [early, thread.onEnd] = [undefined, onEnd];
  return thread;
}
