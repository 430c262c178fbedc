// What the page remembers between visits: drafts, and warnings that were dismissed. The store keeps it, sealed.

import { call } from "./api.js";

const WRITE_MILLISECONDS = 1000;

/** @type {Record<string, string>} */
const notes = {};
/**
 * The store's, as this tab last knew them.
 * @type {Record<string, string>}
 */
let stored = {};
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let writing = Promise.resolve();
let isLoaded = false;
/** @type {(name: string, before: string) => Promise<void>} */
let follow;

/** @param {typeof follow} onChange Hears of each note that comes from the store, with what this tab had. */
export const whenNoted = (onChange) => (follow = onChange);

/** Takes in what other tabs have written. Where this one has written too, both texts stay. */
async function read() {
  const before = stored;
  stored = await call("GetPageNotes");
  isLoaded = true;
  for (const name of Object.keys({ ...before, ...stored })) {
    const [old, theirs, mine] = [before[name] ?? "", stored[name] ?? "", noteOf(name)];
    if (theirs === old) continue;
    const isText = !name.includes(" ");
    notes[name] = mine === old ? theirs : isText && !mine.includes(theirs) ? `${theirs}\n${mine}` : mine;
    if (notes[name] !== mine) await follow(name, mine);
  }
}

async function write() {
  await read();
  for (const [name, text] of unwritten()) {
    // One that is too long must not hold up the others.
    await call("SetPageNote", { name, text }).then(
      () => (stored[name] = text),
      () => {},
    );
  }
}

const unwritten = () => Object.entries(notes).filter(([name, text]) => text !== (stored[name] ?? ""));

/**
 * Runs `work` after all that came before it, and while no note is being read or written.
 * @param {() => Promise<void>} work
 */
export function inTurn(work) {
  const done = writing.then(work);
  writing = done.catch(() => {});
  return done;
}

/** @param {() => Promise<void>} work */
const tryInTurn = (work) => inTurn(work).catch(() => {});

export const loadNotes = async () => isLoaded || tryInTurn(read);

/** @param {string} name */
export const storedNote = (name) => stored[name] ?? "";

/** @param {string[]} names Those that the store has forgotten by itself. */
export const noteForgotten = (...names) => names.forEach((name) => delete stored[name]);

export const noteNames = () => Object.keys(notes).filter(noteOf);

/** @param {string} name */
export const noteOf = (name) => notes[name] ?? "";

/**
 * @param {string} name
 * @param {string} text None forgets it.
 */
export function setNote(name, text) {
  if (noteOf(name) === text) return;
  notes[name] = text;
  timer ??= setTimeout(writeNotes, WRITE_MILLISECONDS);
}

/** One that fails is tried again, since a full disk may get room with no signal. */
export function writeNotes() {
  clearTimeout(timer);
  timer = undefined;
  if (unwritten().length === 0) return;
  tryInTurn(write).then(() => {
    if (unwritten().length > 0) timer ??= setTimeout(writeNotes, WRITE_MILLISECONDS);
  });
}

// A phone may end a page that is out of sight, with no warning.
document.addEventListener("visibilitychange", writeNotes);
for (const name of ["focus", "turn"]) addEventListener(name, () => isLoaded && tryInTurn(read));
