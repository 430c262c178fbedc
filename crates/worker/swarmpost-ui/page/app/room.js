// How much more the browser will store. Files stop short of that, so that texts always have room.

/** More than the core needs for the largest file that it fetches. */
const PROBE_BYTES_MAX = 128 << 20;
const PROBE_BYTES_MIN = 8 << 20;
const WRITE_BYTES = 4 << 20;
/** Files cannot use up the room that is kept for texts so soon. */
const PROOF_MILLISECONDS = 3000;
/** Texts have room proved each time the site has grown by a step, and now and then while it is short. */
const STEP_BYTES = 4 << 20;
const SHORT_MILLISECONDS = 60_000;
/** More than the core wants before it takes strangers' texts freely. */
const TEXTS_PROOF_BYTES = 48 << 20;

/** @typedef {{truncate(bytes: number): void, write(bytes: Uint8Array, place: {at: number}): number, close(): void}} Probe */

/**
 * The core cannot wait for one to open, so it is opened ahead.
 * @type {Probe | undefined}
 */
let next;
let allowed = Infinity;
let [steps, hasGrown] = [Infinity, false];
let proof = { at: -Infinity, needed: 0, bytes: 0 };

/**
 * Each is used once, since Chromium counts the most that a file has held until it is closed.
 * @param {string} name
 * @returns {Promise<Probe>}
 */
async function openProbe(name) {
  const file = await (await navigator.storage.getDirectory()).getFileHandle(name, { create: true });
  return Object(file).createSyncAccessHandle();
}

/** Fails while another worker has the file. One that was killed may have left it full. */
export async function prepareProof() {
  (next ??= await openProbe("proof")).truncate(0);
}

/** Chromium's estimate is a constant, so that it tells sites nothing. A file's length counts, though nothing is written. */
export async function measureQuota() {
  const { quota = Infinity, usage = 0 } = await navigator.storage.estimate();
  if (steps < (steps = Math.floor(usage / STEP_BYTES))) hasGrown = true;
  const probe = await openProbe("probe");
  let bytes = PROBE_BYTES_MAX;
  while (bytes >= PROBE_BYTES_MIN && !works(() => (probe.truncate(bytes), true))) bytes /= 2;
  release(probe);
  if (!next) prepareProof().catch(() => {});
  if (bytes === PROBE_BYTES_MAX) return (allowed = Math.max(bytes, quota - usage));
  return (allowed = bytes < PROBE_BYTES_MIN ? 0 : bytes);
}

/**
 * The disk may have less than the quota allows, which only writing shows.
 * @param {number} needed How much is to be shown so. For texts it is none.
 */
export function freeBytes(needed) {
  if (needed === 0) {
    const isShort = proof.bytes < proof.needed;
    const isDue = hasGrown || (isShort && Math.abs(Date.now() - proof.at) > SHORT_MILLISECONDS);
    if (!isDue || !next) return isShort ? Math.min(proof.bytes, allowed) : allowed;
    [needed, hasGrown] = [TEXTS_PROOF_BYTES, false];
  }
  if (needed > allowed) return allowed;
  const [probe, isSettled] = [next, needed <= proof.bytes || proof.bytes < proof.needed];
  if (probe && (!isSettled || Math.abs(Date.now() - proof.at) > PROOF_MILLISECONDS)) {
    const zeros = new Uint8Array(WRITE_BYTES);
    let bytes = 0;
    while (bytes < needed && works(() => probe.write(zeros, { at: bytes }) === WRITE_BYTES)) bytes += WRITE_BYTES;
    [proof, next] = [{ at: Date.now(), needed, bytes }, undefined];
    release(probe);
    prepareProof().catch(() => {});
  }
  return proof.bytes < proof.needed ? proof.bytes : allowed;
}

/** @param {Probe} probe */
function release(probe) {
  try {
    probe.truncate(0);
  } finally {
    probe.close();
  }
}

/** @param {() => boolean} grow */
function works(grow) {
  try {
    return grow();
  } catch {
    return false;
  }
}
