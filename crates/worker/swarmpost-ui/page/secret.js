// The link stays in the browser's history. So the page gives the program a new secret, and puts that in no link.

import { CHOICE } from "./language.js";

const SECRET_BYTES = 16;

const bytes = crypto.getRandomValues(new Uint8Array(SECRET_BYTES));
const chosen = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** The same in every tab of this browser, for as long as the link is. If sites may save nothing, it lasts for this page. */
const secret = await navigator.locks
  .request("secret", () => {
    const kept = localStorage.getItem(location.pathname);
    if (kept) return kept;
    for (const name of Object.keys(localStorage)) if (name !== CHOICE) localStorage.removeItem(name);
    localStorage.setItem(location.pathname, chosen);
    return chosen;
  })
  .catch(() => chosen);

/** What the path of everything but the page's own files starts with. */
export const ROOT = `/${secret}/`;

/** The path that has the program take the secret. Posting to it again does no harm. */
export const CLAIM = `claim/${secret}`;
