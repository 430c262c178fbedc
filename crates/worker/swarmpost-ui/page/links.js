// Web addresses in a text. Opening one shows its site where the worker is, so they are told where it leads first.

import { ask, attempt, make } from "./dom.js";
import { t } from "./language.js";

/** Marks that end a sentence are not part of it, nor is a bracket that it did not open. */
const LINK = /(\bhttps?:\/\/(?:[^\s<>"()\p{C}]|\([^\s()\p{C}]*\))*(?:[\p{L}\p{N}/=_#-]|\([^\s()\p{C}]*\)))/iu;

/** @param {URL} url */
async function visit({ host, href }) {
  // The host is in ASCII here, so another script's letters cannot pass for a known site's.
  const question = t("Open {host}? That site learns your network address, and so roughly where you are.", { host });
  if (await ask(question, t("Open"))) open(href, "_blank", "noopener,noreferrer");
}

/**
 * @param {string} text
 * @returns {(string | HTMLElement)[]}
 */
export function withLinks(text) {
  return text.split(LINK).map((part, place) => {
    if (place % 2 === 0 || !URL.canParse(part)) return part;
    const onclick = attempt(() => visit(new URL(part)));
    // With an `href`, a long press or the middle button would open it unasked.
    const link = make("span", { className: "link", role: "link", tabIndex: 0, dir: "ltr", onclick }, part);
    link.onkeyup = ({ key }) => key === "Enter" && onclick();
    return link;
  });
}
