// Has files prepared and unpacked, one at a time, in a thread whose death costs one call.

import { Thread } from "./calls.js";

/** A photo's hundreds of megabytes go back only when its thread ends. */
const IDLE_MILLISECONDS = 5000;

/** The codecs have not been downloaded, and cannot be now. */
export class NoCodecs extends Error {}

/** @type {Thread | undefined} */
let thread;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let idle;
/** @type {Promise<unknown>} */
let turn = Promise.resolve();

function end() {
  thread?.end("idle");
  thread = undefined;
}

/** @param {"link" | "ready"} first */
async function start(first) {
  const fresh = new Thread("codec-worker.js");
  await fresh.call(first).catch(() => {
    fresh.end("not loaded");
    throw new NoCodecs("the part of the app for photos and files has yet to be downloaded from its site.");
  });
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
    return work((thread ??= await start("link")));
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
