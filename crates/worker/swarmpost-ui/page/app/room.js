// How much more the browser will store. Files stop short of that, so that texts always have room.

/** More than the core needs for the largest file that it fetches. */
const PROBE_BYTES_MAX = 128 << 20;
const PROBE_BYTES_MIN = 8 << 20;
const WRITE_BYTES = 4 << 20;
/** Files cannot use up the room that is kept for texts so soon. */
const PROOF_MILLISECONDS = 3000;

/** @type {{truncate(bytes: number): void, write(bytes: Uint8Array, place: {at: number}): number} | undefined} */
let probe;
let allowed = Infinity;
let proof = { at: -Infinity, needed: 0, bytes: 0 };

/** Chromium's estimate is a constant, so that it tells sites nothing. A file's length counts, though nothing is written. */
export async function measureQuota() {
  const { quota = Infinity, usage = 0 } = await navigator.storage.estimate();
  const file = await (await navigator.storage.getDirectory()).getFileHandle("probe", { create: true });
  probe ??= await Object(file).createSyncAccessHandle();
  let bytes = PROBE_BYTES_MAX;
  while (bytes >= PROBE_BYTES_MIN && !works(() => (probe?.truncate(bytes), true))) bytes /= 2;
  probe?.truncate(0);
  if (bytes === PROBE_BYTES_MAX) return (allowed = Math.max(bytes, quota - usage));
  return (allowed = bytes < PROBE_BYTES_MIN ? 0 : bytes);
}

/**
 * The disk may have less than the quota allows, which only writing shows.
 * @param {number} needed How much is to be shown so.
 */
export function freeBytes(needed) {
  if (!probe || needed === 0 || needed > allowed) return allowed;
  const isSettled = needed <= proof.bytes || proof.bytes < proof.needed;
  if (!isSettled || Math.abs(Date.now() - proof.at) > PROOF_MILLISECONDS) {
    const zeros = new Uint8Array(WRITE_BYTES);
    let bytes = 0;
    while (bytes < needed && works(() => probe?.write(zeros, { at: bytes }) === WRITE_BYTES)) bytes += WRITE_BYTES;
    probe.truncate(0);
    proof = { at: Date.now(), needed, bytes };
  }
  return proof.bytes;
}

/** @param {() => boolean} grow */
function works(grow) {
  try {
    return grow();
  } catch {
    return false;
  }
}
