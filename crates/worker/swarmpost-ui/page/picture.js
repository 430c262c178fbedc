// Pictures are unpacked only once they come near the screen, which takes a phone a second each.

import { find, make } from "./dom.js";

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
 * Stands in for a picture until it is shown. It stays empty if that proves to be none.
 * @param {() => Promise<Blob>} load
 * @param {Partial<HTMLImageElement>} properties
 */
export function picture(load, properties) {
  const place = make("span", { className: "unshown" });
  const show = async () => {
    const image = make("img", { ...properties, src: URL.createObjectURL(await load()) });
    await new Promise((resolve) => (image.onload = image.onerror = resolve));
    URL.revokeObjectURL(image.src);
    if (image.naturalWidth > 0) place.replaceWith(image);
  };
  waiting.set(place, () => {
    forget(place);
    // Its name can still be clicked, which says why it fails.
    show().catch(() => {});
  });
  watcher.observe(place);
  return place;
}
