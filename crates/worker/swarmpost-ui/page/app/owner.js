// One tab at a time runs the core: the one that the worker has used last. The others wait for their turn.

import { t } from "../language.js";
import { Ended } from "./calls.js";
import { noteDamage } from "./damage.js";
import { coreThread } from "./early.js";
import { serveRtc } from "./wasm/rtc.js";

/** @import { Thread } from "./calls.js" */

const LOCK = "owner";
/** A core that takes longer to hang up is ended as by a kill. */
const CLOSE_MILLISECONDS = 2000;
const RESTART_MILLISECONDS = 1000;

/**
 * The core's thread, while this tab has the turn.
 * @type {Thread | undefined}
 */
let thread;
/**
 * Settles once that thread has opened the store, if the key is at hand.
 * @type {Promise<unknown>}
 */
let opened = Promise.resolve();
/**
 * The key, once it is unlocked. It is only ever in memory.
 * @type {Uint8Array | undefined}
 */
let ticket;
/** @type {"away" | "taking" | "here"} */
let place = "away";
/** Ends this tab's turn, or its wait for one. */
let giveUp = () => {};
/** Ends the links that the page holds for the core's thread. */
let hangUp = () => {};
/** @type {(() => void)[]} */
const waiting = [];

export const AWAY = t("In use in another tab. Touch this one to go on here");
export const isAway = () => place === "away";

/** @param {"away" | "taking" | "here"} next */
function move(next) {
  place = next;
  dispatchEvent(new Event("turn"));
}

function start() {
  const fresh = coreThread((why) => {
    // The tab may have got its turn back while this one was closing, and the links are then the next core's.
    if (!thread || thread === fresh) hangUp();
    if (thread !== fresh) return;
    thread = undefined;
    console.error(`The core has ended, and starts again: ${why.message}`);
    setTimeout(() => place === "here" && !thread && start(), RESTART_MILLISECONDS);
  });
  thread = fresh;
  opened = ticket ? openIn(fresh, ticket) : Promise.resolve();
  opened.catch(() => {});
  waiting.splice(0).forEach((resume) => resume());
}

/**
 * @param {Thread} thread
 * @param {Uint8Array} key
 */
function openIn(thread, key) {
  return thread.call("open", key, newLinks());
}

/** The port by which a new core has the page make its links. The last core's are ended. */
export function newLinks() {
  const { port1, port2 } = new MessageChannel();
  hangUp();
  hangUp = serveRtc(port1);
  return port2;
}

async function stop() {
  const old = thread;
  thread = undefined;
  move("away");
  const late = new Promise((resolve) => setTimeout(resolve, CLOSE_MILLISECONDS));
  await Promise.race([old?.call("close").catch(() => {}), late]);
  old?.end("another tab has the turn");
}

/** @param {boolean} steal Whether to take the turn now, or to wait until its tab has closed. */
async function ask(steal) {
  giveUp();
  const wish = new AbortController();
  giveUp = () => wish.abort();
  const hold = () =>
    new Promise((release) => {
      if (wish.signal.aborted) return release(null);
      wish.signal.onabort = release;
      move("here");
      start();
    });
  await navigator.locks.request(LOCK, steal ? { steal } : { signal: wish.signal }, hold).catch(async () => {
    if (wish.signal.aborted) return;
    await stop();
    if (!wish.signal.aborted) ask(false);
  });
}

export function takeTurn() {
  if (place !== "away") return;
  move("taking");
  ask(true);
}

/** Takes the turn only once no other tab has it. */
export async function awaitTurn() {
  if (!isAway()) return;
  ask(false);
  const { pending = [] } = await navigator.locks.query();
  if (isAway() && pending.some(({ name }) => name === LOCK)) move("away");
}

/**
 * Calls the core's thread, once this tab has it. If that ends before it has answered, the next one is asked.
 * @param {string} method
 * @param {unknown[]} args
 * @returns {Promise<any>}
 */
export async function call(method, ...args) {
  for (;;) {
    if (!thread) await new Promise((resolve) => waiting.push(() => resolve(null)));
    try {
      return await callNow(method, ...args);
    } catch (error) {
      if (!(error instanceof Ended)) throw error;
    }
  }
}

/**
 * The same, but it fails with `Ended` where `call` would wait.
 * @param {string} method
 * @param {unknown[]} args
 */
export async function callNow(method, ...args) {
  const now = thread;
  if (!now) throw new Ended(t("Swarmpost is starting"));
  try {
    await opened;
    return await now.call(method, ...args);
  } catch (error) {
    if (error instanceof Error && !(error instanceof DOMException)) error.message = noteDamage(error.message);
    throw error;
  }
}

/** @param {Uint8Array} key */
export async function open(key) {
  await call("account");
  ticket = key;
  // Without a thread, the next one opens it.
  if (thread) opened = openIn(thread, key);
  await call("account").catch((error) => {
    [ticket, opened] = [undefined, Promise.resolve()];
    throw error;
  });
}

/**
 * Calls a method that needs the key.
 * @param {string} method
 * @param {unknown[]} args
 */
export const callWithKey = (method, ...args) => call(method, ticket, ...args);

/** Forgets the key, and closes the store. */
export async function close() {
  ticket = undefined;
  await stop();
  giveUp();
}

for (const name of ["pointerdown", "keydown", "input", "submit"]) addEventListener(name, takeTurn, { capture: true });
// Only the window's own: a redraw may move the focus in a tab that nobody is using.
addEventListener("focus", takeTurn);
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  takeTurn();
  call("hurry").catch(() => {});
});
addEventListener("online", () => call("hurry").catch(() => {}));
// A frozen tab could not let the files go.
document.addEventListener("freeze", () => {
  const old = thread;
  thread = undefined;
  move("away");
  old?.end("the tab is frozen");
  giveUp();
});
document.addEventListener("resume", awaitTurn);
