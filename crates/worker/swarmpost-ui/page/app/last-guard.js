// Dials the last read guard while the core starts. Nothing is sent on that session unless the core dials the same guard.

const FILE = "last-guard";
/** The certificates that were worked out then do not reach much further. */
const KEPT_MILLISECONDS = 5 * 86_400_000;
const UNCLAIMED_MILLISECONDS = 8000;

/** @typedef {{url: string, hashes: number[][], at: number}} Door */
/** @typedef {{transport: WebTransport, took: Promise<number>}} Ahead `took` is the handshake's milliseconds. */

/** @type {(Door & Ahead) | undefined} */
let ahead;
let isClaimed = false;
/** @type {Promise<unknown>} */
let writing = Promise.resolve();

/** A wipe removes this folder. */
const home = async () => (await navigator.storage.getDirectory()).getDirectoryHandle("home");

function hangUp() {
  const transport = ahead?.transport;
  ahead = undefined;
  try {
    transport?.close();
  } catch {
    // Firefox throws for a session that is not up yet.
  }
}

export async function dialAhead() {
  /** @type {Door} */
  const door = JSON.parse(await (await (await (await home()).getFileHandle(FILE)).getFile()).text());
  if (isClaimed || Math.abs(Date.now() - door.at) > KEPT_MILLISECONDS) return;
  const serverCertificateHashes = door.hashes.map((hash) => ({ algorithm: "sha-256", value: Uint8Array.from(hash) }));
  const [began, transport] = [performance.now(), new WebTransport(door.url, { serverCertificateHashes })];
  ahead = { ...door, transport, took: transport.ready.then(() => performance.now() - began) };
  ahead.took.catch(() => {});
  transport.closed.then(hangUp, hangUp);
  setTimeout(hangUp, UNCLAIMED_MILLISECONDS);
}

/**
 * What `lines.js` asks, and tells, of read guards.
 * @param {() => boolean} mayKeep Behind a passphrase, nothing may show which guard the worker uses.
 */
export const lastGuard = (mayKeep) => ({
  /**
   * A certificate in common shows that the session is with the key that the core means.
   * @param {string} url
   * @param {ArrayBuffer[]} hashes
   */
  claim(url, hashes) {
    const wanted = hashes.map((hash) => new Uint8Array(hash).join());
    const found = ahead?.url === url && ahead.hashes.some((hash) => wanted.includes(hash.join())) ? ahead : undefined;
    if (found) ahead = undefined;
    isClaimed = true;
    hangUp();
    return found;
  },

  /**
   * @param {string} url
   * @param {ArrayBuffer[]} hashes
   */
  keep(url, hashes) {
    const door = { url, hashes: hashes.map((hash) => [...new Uint8Array(hash)]), at: Date.now() };
    writing = writing.then(() => (mayKeep() ? write(JSON.stringify(door)) : undefined)).catch(() => {});
  },
});

/** @param {string} text */
async function write(text) {
  const file = await Object(await (await home()).getFileHandle(FILE, { create: true })).createSyncAccessHandle();
  try {
    file.truncate(file.write(new TextEncoder().encode(text), { at: 0 }));
  } finally {
    file.close();
  }
}

/**
 * Removes the file, and then does `work` before it can be written again.
 * @template T
 * @param {() => T} work
 */
export function forgettingGuard(work) {
  const remove = async () => (await home()).removeEntry(FILE);
  const done = writing
    .then(remove)
    .catch((error) => error.name === "NotFoundError" || Promise.reject(error))
    .then(work);
  writing = done.catch(() => {});
  return done;
}
