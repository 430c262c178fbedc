// One picture, as large as the screen. It sharpens as more of it comes.

import { call, fileOf } from "./api.js";
import { attempt, find } from "./dom.js";
import { t } from "./language.js";
import { bestOf, imageOf } from "./picture.js";
import { save } from "./save.js";

/** @import { Entry } from "./api.js" */

const ZOOM = 3;
const STATES = {
  here: "",
  fetching: t("The rest is on its way"),
  waiting: t("This is only a preview"),
  lost: t("The rest is no longer available"),
  deleted: "",
};

const dialog = find("dialog", "viewer");
const zoom = find("button", "viewer-zoom");

/** @type {{row: number, kind?: string} | undefined} */
let open;

/** @param {Entry} entry */
export async function view(entry) {
  const { row, file } = entry;
  open = { row };
  zoom.ariaPressed = "false";
  dialog.showModal();
  await Promise.all([show(entry), file?.state === "fetching" && call("RequestFile", { row })]);
}

/**
 * Keeps the viewer in step with the conversation, from which its message may have been deleted.
 * @param {Entry[]} entries
 */
export function updateViewer(entries) {
  if (open) attempt(() => show(entries.find(({ row }) => row === open?.row)))();
}

/** @param {Entry | undefined} entry */
async function show(entry) {
  const best = entry && bestOf(entry);
  if (!best || !entry.file) return dialog.close();
  const [{ row }, { name, state }] = [entry, entry.file];
  const [saveIt, fetchIt] = [find("button", "viewer-save"), find("button", "viewer-fetch")];
  find("bdi", "viewer-name").textContent = name;
  find("span", "viewer-state").textContent = STATES[state];
  [saveIt.hidden, fetchIt.hidden] = [state !== "here", state !== "waiting"];
  saveIt.onclick = attempt(async () => save(await fileOf(row), name));
  fetchIt.onclick = attempt(() => call("RequestFile", { row }));
  if (open?.kind === best.kind) return;
  const thisOne = (open = { row, kind: best.kind });
  const image = await imageOf(best);
  if (open === thisOne) zoom.replaceChildren(image ?? t("This picture cannot be shown."));
}

// What was tapped stays under the finger.
zoom.addEventListener("click", ({ offsetX, offsetY }) => {
  zoom.ariaPressed = String(zoom.ariaPressed !== "true");
  zoom.parentElement?.scrollTo(offsetX * (ZOOM - 1), offsetY * (ZOOM - 1));
});
zoom.style.setProperty("--zoom", String(ZOOM));

dialog.onclose = () => {
  if (dialog.open) return;
  open = undefined;
  zoom.replaceChildren();
};
