// Has files prepared and unpacked, one at a time, in a thread whose death costs one call.

import { Thread } from "./calls.js";

/** A photo's hundreds of megabytes go back only when its thread ends. */
const IDLE_MILLISECONDS = 5000;
/** Texts wait behind a file, so a file waits no longer than this for the app's site. */
const DOWNLOAD_MILLISECONDS = 15_000;
const CODECS = new URL("wasm/codecs_bg.wasm", import.meta.url);

/** The codecs have not been downloaded, and cannot be now. */
export class NoCodecs extends Error {
  constructor() {
    super("the part of the app for photos and files has yet to be downloaded from its site.");
  }
}

/** @type {Thread | undefined} */
let thread;
/** @type {Promise<Thread> | undefined} */
let starting;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let idle;
/** @type {Promise<unknown>} */
let turn = Promise.resolve();
let [overdueAt, failedAt] = [0, -Infinity];

function end() {
  thread?.end("idle");
  thread = undefined;
}

/** @param {"link" | "ready"} first */
async function start(first) {
  const fresh = new Thread("codec-worker.js");
  await fresh.call(first).catch(() => {
    fresh.end("not loaded");
    throw new NoCodecs();
  });
  return fresh;
}

/** A slow download goes on, for the next caller. Callers who follow one another share one wait. */
async function started() {
  if (performance.now() > failedAt + DOWNLOAD_MILLISECONDS) overdueAt = performance.now() + DOWNLOAD_MILLISECONDS;
  const fresh = (starting ??= start("link")
    .then((linked) => (thread = linked))
    .finally(() => (starting = undefined)));
  const overdue = new Promise((resolve) => setTimeout(resolve, overdueAt - performance.now()));
  await Promise.race([fresh, overdue]).finally(() => (failedAt = thread ? -Infinity : performance.now()));
  if (!thread && !(await caches.match(CODECS, { ignoreSearch: true }))) throw new NoCodecs();
  return fresh;
}

/**
 * @template T
 * @param {(thread: Thread) => Promise<T>} work
 * @returns {Promise<T>}
 */
function inTurn(work) {
  const done = turn.then(async () => {
    clearTimeout(idle);
    return work(thread ?? (await started()));
  });
  turn = done.then(() => (idle = setTimeout(end, IDLE_MILLISECONDS)), end);
  return done;
}

/**
 * If a codec dies of the file, that goes without the codec, as it would from a laptop.
 * @param {Uint8Array} job
 * @returns {Promise<Uint8Array>}
 */
export function prepare(job) {
  return inTurn((thread) =>
    thread.call("prepare", job).catch(async () => {
      end();
      const plain = await start("ready");
      return plain.call("prepare", job).finally(() => plain.end("done"));
    }),
  );
}

/**
 * @param {() => Uint8Array} packed Called in its turn, so that only one file is in memory.
 * @returns {Promise<Uint8Array | undefined>}
 */
export function unpack(packed) {
  return inTurn((thread) => thread.call("unpack", packed()));
}

/**
 * @param {Uint8Array} packed
 * @returns {Promise<Uint8Array<ArrayBuffer> | undefined>}
 */
export function unpackSketch(packed) {
  return inTurn((thread) => thread.call("unpack_sketch", packed));
}
