// A courier's files, as they come from the worker and go back.

import { attempt, make } from "./dom.js";
import { t } from "./language.js";
import { save } from "./save.js";

/** More than the largest packed file or answer. A video that is picked by mistake must not fill the memory. */
const FILE_BYTES_MAX = 96 << 20;

/** @param {Blob} file */
export async function bytesOf(file) {
  if (file.size > FILE_BYTES_MAX) throw new Error(t("that is not a courier's file"));
  const data = await file.arrayBuffer().catch(() => {
    throw new Error(t("that file is damaged or cut short; copy it again"));
  });
  return new Uint8Array(data);
}

/**
 * Has `button` ask for files, and gives them to `work`.
 * @param {HTMLButtonElement} button
 * @param {HTMLInputElement} input
 * @param {(files: File[]) => Promise<void>} work
 */
export function picks(button, input, work) {
  button.onclick = () => input.click();
  input.onchange = attempt(async () => {
    const files = [...(input.files ?? [])];
    // The same one may be picked again, once it has been copied anew.
    input.value = "";
    if (files.length > 0) await work(files);
  });
}

/**
 * @param {string} name
 * @param {Node} about
 * @param {() => Promise<Blob>} [contents] With them, it can be saved or shared.
 */
export function drawFile(name, about, contents) {
  const item = make("li", { className: "courier-file" }, make("span", {}, make("bdi", {}, name), about));
  if (!contents) return item;
  // Phones share, and take by Bluetooth, only a few types of file.
  const asFile = (/** @type {Blob[]} */ ...parts) => new File(parts, name, { type: "text/plain" });
  const onSave = attempt(async () => save(await contents(), name));
  const onShare = attempt(async () => {
    await navigator.share({ files: [asFile(await contents())] }).catch((error) => {
      if (error.name !== "AbortError") throw new Error(t("That file cannot be shared from here. Save it instead."));
    });
  });
  item.append(make("button", { type: "button", onclick: onSave }, t("Save")));
  if (navigator.canShare?.({ files: [asFile()] }))
    item.append(make("button", { type: "button", onclick: onShare }, t("Share")));
  return item;
}
