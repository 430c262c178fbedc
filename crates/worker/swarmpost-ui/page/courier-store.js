// A driver's files, which the browser keeps so that a trip outlasts the page. All that is in them is sealed to others.

import { t } from "./language.js";

/**
 * @typedef {object} TripFile
 * @property {string} name
 * @property {"waiting" | "carrying" | "carried"} state
 * @property {number} bytes The size of its answer so far.
 * @property {number} unanswered How many of its requests were given up.
 */

const DATABASE = "courier";
/** The pieces of an answer lie under the file's name and their offset. The packed file comes before them. */
const PACKED = -1;

/** @type {(name: string) => IDBKeyRange} */
const piecesOf = (name) => IDBKeyRange.bound([name, 0], [name, Infinity]);

/**
 * @param {IDBRequest} request
 * @returns {Promise<any>}
 */
const resultOf = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/**
 * Runs one transaction. No connection stays open, so that nothing holds up a wipe.
 * @param {IDBTransactionMode} mode
 * @param {(files: IDBObjectStore, bytes: IDBObjectStore) => IDBRequest} work
 * @returns {Promise<any>} That request's result.
 */
async function transact(mode, work) {
  const opening = indexedDB.open(DATABASE);
  opening.onupgradeneeded = () => {
    opening.result.createObjectStore("files", { keyPath: "name" });
    opening.result.createObjectStore("bytes");
  };
  /** @type {IDBDatabase} */
  const database = await resultOf(opening);
  const transaction = database.transaction(["files", "bytes"], mode);
  const request = work(transaction.objectStore("files"), transaction.objectStore("bytes"));
  database.close();
  await new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () =>
      reject(new Error(t("The browser cannot store these files. Make room on this device, and then go on.")));
  });
  return request.result;
}

/** @returns {Promise<TripFile[]>} */
export async function list() {
  const exists = (await indexedDB.databases()).some(({ name }) => name === DATABASE);
  return exists ? transact("readonly", (files) => files.getAll()) : [];
}

/**
 * @param {TripFile} file
 * @param {Uint8Array} packed
 */
export const add = (file, packed) =>
  transact("readwrite", (files, bytes) => (bytes.put(packed, [file.name, PACKED]), files.put(file)));

/** @param {TripFile} file */
export const update = (file) => transact("readwrite", (files) => files.put(file));

/** @type {(name: string) => Promise<Uint8Array | undefined>} */
export const packed = (name) => transact("readonly", (_, bytes) => bytes.get([name, PACKED]));

/** @param {string} name */
export async function answer(name) {
  const pieces = await transact("readonly", (_, bytes) => bytes.getAll(piecesOf(name)));
  // Without a type, a browser guesses one, and saves it under another name.
  return new Blob(pieces, { type: "application/octet-stream" });
}

/**
 * Puts `piece` at `offset` in a file's answer, which then ends with it.
 * @param {TripFile} file
 * @param {number} offset Its start, or its end so far.
 * @param {Uint8Array} piece
 */
export async function write(file, offset, piece) {
  await transact("readwrite", (files, bytes) => {
    if (offset === 0) bytes.delete(piecesOf(file.name));
    bytes.put(piece, [file.name, offset]);
    return files.put({ ...file, bytes: offset + piece.length });
  });
  file.bytes = offset + piece.length;
}

export const clear = () => resultOf(indexedDB.deleteDatabase(DATABASE));
