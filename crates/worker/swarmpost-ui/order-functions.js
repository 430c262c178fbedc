// Usage: node order-functions.js MODULE. Renames a WebAssembly module's functions, so that sorting them by name puts each
// beside those that are most like it. That compresses better. Binaryen does the sorting, and so all the renumbering.

import { readFileSync, writeFileSync } from "node:fs";

const [CUSTOM, CODE, FUNCTION_NAMES] = [0, 10, 1];
const HEADER_BYTES = 8;
/** Two functions are the more alike, the more runs of this length they share. */
const MATCH_BYTES = 5;
/** The next function is sought among so many of the smallest that are left. */
const CANDIDATES = 200;

/** A place in some bytes. */
class Reader {
  #at = 0;

  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }

  number() {
    for (let value = 0, shift = 0; ; shift += 7) {
      const byte = this.bytes[this.#at++];
      value |= (byte & 127) << shift;
      if (byte < 128) return value;
    }
  }

  /** A length, and so many bytes. */
  run() {
    const length = this.number();
    return this.bytes.subarray(this.#at, (this.#at += length));
  }

  /** The rest, as pairs of a number and a run. Sections, their parts and names all have that form. */
  *pairs() {
    while (this.#at < this.bytes.length) yield /** @type {const} */ ([this.number(), this.run()]);
  }
}

/**
 * @param {number} value
 * @returns {number[]}
 */
const number = (value) => (value < 128 ? [value] : [(value & 127) | 128, ...number(value >> 7)]);

/**
 * What a reader takes as one of its pairs.
 * @param {number} first
 * @param {Buffer[]} pieces
 */
function pair(first, ...pieces) {
  const run = Buffer.concat(pieces);
  return Buffer.concat([Buffer.from([...number(first), ...number(run.length)]), run]);
}

/**
 * The copies of a generic function are one family. So are the libraries' functions whose names end alike.
 * @param {string} name
 */
function familyOf(name) {
  const path = name.replace(/(?<=drop_in_place).*|::h[0-9a-f]{16}.*/, "");
  return /^<?(core|alloc|postcard)|serde/.test(path) ? ` ${path.split("::").at(-1)}` : path;
}

/**
 * Their indices, from the smallest, with each followed by the one that is most like it.
 * @param {{index: number, body: Buffer}[]} family
 */
function chain(family) {
  family.sort((a, b) => a.body.length - b.body.length || a.body.compare(b.body));
  const left = family.map(({ index, body }) => {
    const starts = Array(Math.max(0, body.length - MATCH_BYTES)).keys();
    return { index, runs: new Set(Array.from(starts, (start) => body.readUIntLE(start, MATCH_BYTES))) };
  });
  const order = [];
  for (let next = 0; left.length > 0;) {
    const [{ index, runs }] = left.splice(next, 1);
    const distances = left.slice(0, CANDIDATES).map((other) => {
      return runs.size + other.runs.size - 2 * [...other.runs].filter((run) => runs.has(run)).length;
    });
    order.push(index);
    next = distances.indexOf(Math.min(...distances));
  }
  return order;
}

const [path] = process.argv.slice(2);
const file = readFileSync(path);
const sections = [file.subarray(0, HEADER_BYTES)];
/** @type {Buffer[]} */
let bodies = [];
/** @type {Map<number, Buffer>} */
let names = new Map();
for (const [kind, bytes] of new Reader(file.subarray(HEADER_BYTES)).pairs()) {
  const section = new Reader(bytes);
  if (kind === CODE) bodies = Array.from({ length: section.number() }, () => section.run());
  if (kind === CUSTOM && String(section.run()) === "name") {
    const part = new Reader(/** @type {Buffer} */ (new Map(section.pairs()).get(FUNCTION_NAMES)));
    part.number();
    names = new Map(part.pairs());
  } else sections.push(pair(kind, bytes));
}

// Imports come first, and have no body.
const imports = Math.max(...names.keys()) + 1 - bodies.length;
const families = new Map();
for (const [place, body] of bodies.entries()) {
  const family = familyOf(String(names.get(imports + place)));
  if (!families.has(family)) families.set(family, []);
  families.get(family).push({ index: imports + place, body });
}
const order = [...families.keys()].sort().flatMap((family) => chain(families.get(family)));
const ranks = [...order.entries()].sort((a, b) => a[1] - b[1]);
const renamed = Buffer.concat(ranks.map(([rank, index]) => pair(index, Buffer.from(String(1_000_000 + rank)))));
const part = pair(FUNCTION_NAMES, Buffer.from(number(ranks.length)), renamed);
writeFileSync(path, Buffer.concat([...sections, pair(CUSTOM, Buffer.from("\x04name"), part)]));
