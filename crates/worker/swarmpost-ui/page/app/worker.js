// The core's thread. It may be ended at any moment, and each of its methods is safe to repeat.

import { answer, isPanic } from "./calls.js";
import { NoCodecs, prepare, unpack, unpackSketch } from "./codecs.js";
import { dialAhead, forgettingGuard, lastGuard } from "./last-guard.js";
import { freeBytes, measureQuota, prepareProof } from "./room.js";
import load, { Device, Files } from "./wasm/core.js";

/** The tab that had the files takes a moment to let them go. */
const FIND_TRIES = 100;
/** The same goes for the file that proves room, but on a full disk that cannot be made at all. */
const PROOF_TRIES = 10;
const FIND_GAP_MILLISECONDS = 100;
/** Room, and the app's site, come back with no signal. */
const RETRY_MILLISECONDS = 5000;
const PLENTY_BYTES = 128 << 20;
const TRIAL_MILLISECONDS = 90_000;
const TRIAL_STEP_MILLISECONDS = 50;
const TIMER_MILLISECONDS_MAX = 60_000;

/** @type {Files} */
let files;
/** @type {Device} */
let device;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let [isDue, isTrying, isClosed] = [false, false, false];
/** The last core's numbers must not pass for this one's. */
const firstChange = Date.now() * 1000;
/** @type {(() => void)[]} */
const watchers = [];
let revision = 0;
let [free, measuredAt] = [Infinity, -1];
let preparing = Promise.resolve();
/** Whether the files that are to be sent wait for the codecs' download. */
let lacksCodecs = false;
/** Whether the browser has deleted the site's files. The core's stay open, but end with this thread. */
let isCleared = false;

/** @param {number} milliseconds */
const pause = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

async function findFiles() {
  // The session only saves time, and a first start has no guard.
  const dialled = dialAhead().catch(() => {});
  // Its tab calls it only once it has the turn.
  const called = new Promise((resolve) => addEventListener("message", resolve, { once: true }));
  await Promise.all([dialled.then(() => load()), called]);
  for (let tries = 1; !files; tries++) {
    try {
      files = await Files.find(freeBytes);
    } catch (error) {
      if (tries === FIND_TRIES) throw error;
      await pause(FIND_GAP_MILLISECONDS);
      const nameless = String(error).match(/nameless file: (.+)/)?.[1];
      if (nameless) await setAside(nameless);
    }
  }
  for (let tries = 1; tries < PROOF_TRIES && (await prepareProof().catch(() => "failed")); tries++) {
    await pause(FIND_GAP_MILLISECONDS);
  }
  await measureRoom();
}

/**
 * A file whose header is damaged would keep all the others from opening.
 * @param {string} name
 */
async function setAside(name) {
  const home = await (await navigator.storage.getDirectory()).getDirectoryHandle("home");
  await Object(await (await home.getDirectoryHandle(".opaque")).getFileHandle(name)).move(home, `damaged-${name}`);
}

/**
 * Fails unless a relay lets a device in by that invite.
 * @param {string} invite
 * @param {MessagePort} rtcPort
 */
async function tryInvite(invite, rtcPort) {
  if (ask("IsOwnNetwork", { invite }) === false) throw new Error("it is for another network");
  const trial = Device.waiting(invite, crypto.getRandomValues(new Uint8Array(32)), rtcPort, () => {});
  try {
    for (let waited = 0; waited < TRIAL_MILLISECONDS; waited += TRIAL_STEP_MILLISECONDS) {
      trial.step();
      if (trial.call({ name: "GetLink", with: { duty: null } })) return;
      trial.call({ name: "CheckHealth", with: {} });
      await pause(TRIAL_STEP_MILLISECONDS);
    }
    throw new Error("no relay in it answered");
  } finally {
    trial.close();
  }
}

/** No write fails after a clearing, so only the folder's absence shows it. */
async function lookForHome() {
  try {
    await (await navigator.storage.getDirectory()).getDirectoryHandle("home");
  } catch (error) {
    isCleared ||= Object(error).name === "NotFoundError";
  }
}

/** An idle core with plenty of room need not look. */
async function measureRoom() {
  if (measuredAt === (measuredAt = revision) && free >= PLENTY_BYTES) return;
  free = await measureQuota().catch(() => free);
}

/** @param {Device} next It takes the place of one that has waited to be linked. */
function drive(next) {
  device?.close();
  device = next;
  wake();
}

function wake() {
  if (isDue) return;
  isDue = true;
  clearTimeout(timer);
  timer = setTimeout(step);
}

function step() {
  if (isClosed) return;
  isDue = false;
  const wait = device.step() ?? Infinity;
  if (!isDue) timer = setTimeout(step, Math.min(Math.ceil(wait), TIMER_MILLISECONDS_MAX));
  tryFiles().catch(reportPanic);
  if (revision === (revision = device.revision())) return;
  watchers.splice(0).forEach((watcher) => watcher());
}

/**
 * @param {string} name
 * @param {object} fields
 */
const ask = (name, fields) => device.call({ name, with: fields });

/** @param {unknown} error */
const reportPanic = (error) => void (isPanic(error) && reportError(error));

/** A file is delivered only once it has been seen to unpack. */
async function tryFiles() {
  if (isTrying) return;
  isTrying = true;
  try {
    for (let next; !isClosed && (next = device.next_trial()); wake()) {
      const row = next;
      let isCounted = false;
      const begin = () => {
        const packed = device.begin_trial(row);
        isCounted = true;
        return packed;
      };
      const outcome = await unpack(begin).catch((error) => error);
      if (outcome instanceof NoCodecs) await pause(RETRY_MILLISECONDS);
      else if (!isClosed) device.end_trial(row, isCounted ? outcome instanceof Uint8Array : undefined);
    }
  } finally {
    isTrying = false;
  }
  if (!isClosed && revision !== device.revision()) wake();
}

async function prepareAll() {
  for (let job; !isClosed && (job = device.begin_preparing()); wake()) {
    const outcome = await prepare(job).catch((error) => error);
    if (isClosed) return;
    lacksCodecs = outcome instanceof NoCodecs;
    if (lacksCodecs) return awaitCodecs();
    if (outcome instanceof Uint8Array) device.end_preparing(outcome);
    else device.fail_preparing("this file is damaged, or too large for this device.");
  }
}

/** @param {number} id */
function setAsideFile(id) {
  const isWaiting = (/** @type {import("../api.js").Unqueued} */ one) => one.id === id && !one.problem;
  if (!ask("ListUnqueued", {}).some(isWaiting)) return;
  ask("NoteProblem", { id, problem: { text: new NoCodecs().message, is_location: false } });
}

function awaitCodecs() {
  device.withdraw();
  // While mail can move, the texts behind a file must not wait for the app's site.
  if (ask("GetLink", { duty: null })) device.pass_files();
}

/** Queues all that waits to be prepared. A store that fails says so on the page, and what waits is tried again. */
function prepareWaiting() {
  preparing = preparing.then(prepareAll).catch(reportPanic);
  return preparing.then(() => void (!isClosed && revision !== device.revision() && wake()));
}

/** A courier moves mail as a link does. */
async function prepareForCourier() {
  await prepareWaiting();
  if (lacksCodecs) device.pass_files();
}

async function lookAround() {
  setInterval(measureRoom, RETRY_MILLISECONDS);
  setInterval(async () => {
    const wasCleared = isCleared;
    await lookForHome();
    if (isCleared !== wasCleared) watchers.splice(0).forEach((watcher) => watcher());
  }, RETRY_MILLISECONDS);
  for (; !isClosed; await pause(RETRY_MILLISECONDS)) await prepareWaiting();
}

answer(
  {
    account: () => files.account(),
    unlock: (passphrase) => files.unlock(passphrase),
    found: (founding, passphrase) => forgettingGuard(() => files.found(founding, passphrase)),
    phrase: (ticket) => Files.phrase(ticket),
    setPassphrase: (ticket, passphrase) => forgettingGuard(() => files.set_passphrase(ticket, passphrase)),
    notePhraseWritten: () => files.note_phrase_written(),
    hurry: () => device && (device.hurry(), wake()),
    tryInvite,

    open(ticket, rtcPort) {
      drive(
        new Device(
          files,
          ticket,
          rtcPort,
          lastGuard(() => !Object(files.account()).has_passphrase),
          wake,
        ),
      );
      lookAround();
    },

    beginLink(invite, seed, rtcPort) {
      drive(Device.waiting(invite, seed, rtcPort, wake));
      return ask("GetLinkCode", {});
    },

    async grant() {
      for (const waiting = device; device === waiting;) {
        const grant = ask("GetGrant", {}) ?? ask("CheckHealth", {});
        if (grant) return grant;
        await new Promise((resolve) => watchers.push(() => resolve(null)));
      }
    },

    close() {
      isClosed = true;
      device?.close();
    },

    async nextState(change) {
      if (change === firstChange + revision) await new Promise((resolve) => watchers.push(() => resolve(null)));
      await lookForHome();
      return { ...ask("GetOverview", {}), change: firstChange + revision, lacksCodecs, isCleared };
    },

    async call(call) {
      const isAccept = call.name === "Accept";
      if (!isAccept && ask("FollowsUnqueued", { call })) await prepareWaiting();
      if (call.name === "CourierPack") await prepareForCourier();
      try {
        // A file that the worker takes back to edit must not go by itself.
        if (call.name === "GetUnqueuedText") setAsideFile(call.with.id);
        return device.call(call);
      } finally {
        // A courier's requests start work without changing the store.
        if (revision !== device.revision() || call.name.startsWith("Courier")) wake();
        if (isAccept || call.name === "KeepLocation") prepareWaiting();
      }
    },

    async fileOf(row) {
      const data = device.file(row) ?? (await unpack(() => device.packed_file(row)).catch(cannotUnpack));
      if (data) return data.buffer;
      wake();
      device.note_unpacking_failed(row);
    },

    async sketchOf(row) {
      const sketch = await unpackSketch(Uint8Array.from(ask("GetSketch", { row })));
      if (!sketch) throw new Error("This picture's sketch is damaged.");
      return sketch.buffer;
    },
  },
  findFiles(),
);

/**
 * A death may have been for lack of memory, so the file is not given up.
 * @param {Error} error
 * @returns {never}
 */
function cannotUnpack(error) {
  throw new Error(`This file cannot be opened now: ${error.cause ? "it is damaged, or too large." : error.message}`);
}
