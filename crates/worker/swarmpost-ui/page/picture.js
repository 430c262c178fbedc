// Pictures are unpacked only once they come near the screen, which takes a phone a second each.

import { fileOf, previewOf, sketchOf } from "./api.js";
import { find, make } from "./dom.js";
import { t } from "./language.js";

/** @import { Entry } from "./api.js" */
/** @typedef {{kind: "photo" | "sketch" | "preview", alt: string, load: () => Promise<Blob>, otherwise?: Source}} Source */

const PHOTO = /\.(jpe?g|png|gif|webp)$/i;

/** @type {Map<Element, () => void>} */
const waiting = new Map();

const watcher = new IntersectionObserver(
  (changes) => {
    // The newest first, since a conversation opens at its end.
    for (const { target, isIntersecting } of changes.reverse()) if (isIntersecting) waiting.get(target)?.();
    for (const place of waiting.keys()) if (!place.isConnected) forget(place);
  },
  { root: find("div", "scroller"), rootMargin: "100%" },
);

/** @param {Element} place */
function forget(place) {
  waiting.delete(place);
  watcher.unobserve(place);
}

/**
 * The best that the device has of a message's picture.
 * @param {Entry} entry
 * @returns {Source | undefined}
 */
export function bestOf({ row, file, legible }) {
  if (file?.state === "here") {
    return PHOTO.test(file.name) ? { kind: "photo", alt: file.name, load: () => fileOf(row) } : undefined;
  }
  if (!file?.preview) return undefined;
  /** @type {Source} */
  const otherwise = { kind: "preview", alt: t("Preview of {name}", { name: file.name }), load: () => previewOf(row) };
  if (legible)
    return {
      kind: "sketch",
      alt: t("{name}, still arriving", { name: file.name }),
      load: () => sketchOf(row),
      otherwise,
    };
  return otherwise;
}

/**
 * Gives nothing if it proves to be no picture.
 * @param {Source} source
 * @returns {Promise<HTMLImageElement | undefined>}
 */
export async function imageOf({ kind, alt, load, otherwise }) {
  if (otherwise) return imageOf({ kind, alt, load }).catch(() => imageOf(otherwise));
  const image = make("img", { className: kind, alt, src: URL.createObjectURL(await load()) });
  await new Promise((resolve) => (image.onload = image.onerror = resolve));
  URL.revokeObjectURL(image.src);
  return image.naturalWidth > 0 ? image : undefined;
}

/**
 * Stands in for a picture until it is shown, as a button. It stays empty if that proves to be none.
 * @param {Source} source
 * @param {(event: Event) => void} onclick
 * @param {Element | null} earlier What its message showed before it was drawn anew. That stays until there is better.
 */
export function picture(source, onclick, earlier) {
  /** @param {Element} image */
  const button = (image) => make("button", { className: "picture", onclick }, image);
  const place = earlier ? button(earlier) : make("span", { className: "unshown" });
  if (earlier?.className === source.kind) return place;
  const show = async () => {
    const image = await imageOf(source);
    if (image) place.replaceWith(button(image));
  };
  waiting.set(place, () => {
    forget(place);
    // Its name can still be clicked, which says why it fails.
    show().catch(() => {});
  });
  watcher.observe(place);
  return place;
}
