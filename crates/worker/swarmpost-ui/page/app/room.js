// How much more the browser will store. Files stop short of that, so that texts always have room.

/** More than the core needs for the largest file that it fetches. */
const PROBE_BYTES_MAX = 128 << 20;
const PROBE_BYTES_MIN = 8 << 20;

/** Chromium's estimate is a constant, so that it tells sites nothing. A file's length counts, though nothing is written. */
export async function freeBytes() {
  const { quota = Infinity, usage = 0 } = await navigator.storage.estimate();
  const file = await (await navigator.storage.getDirectory()).getFileHandle("probe", { create: true });
  /** @type {{truncate(bytes: number): void, close(): void}} */
  const probe = await Object(file).createSyncAccessHandle();
  try {
    for (let bytes = PROBE_BYTES_MAX; bytes >= PROBE_BYTES_MIN; bytes /= 2) {
      if (fits(() => probe.truncate(bytes))) return bytes < PROBE_BYTES_MAX ? bytes : Math.max(bytes, quota - usage);
    }
    return 0;
  } finally {
    probe.truncate(0);
    probe.close();
  }
}

/** @param {() => void} grow */
function fits(grow) {
  try {
    grow();
    return true;
  } catch {
    return false;
  }
}
