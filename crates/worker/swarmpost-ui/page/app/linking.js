// A new device's side of linking: it shows a code, and waits for the other device's answer.

import { copies, find } from "../dom.js";
import { Ended } from "./calls.js";
import * as owner from "./owner.js";

/** The code stays the same while this page is open, even if a phone's browser ends the core in the background. */
const seed = crypto.getRandomValues(new Uint8Array(32));

/**
 * @param {string} invite
 * @param {() => void} onCode Called once the code can be shown.
 * @returns {Promise<string>}
 */
export async function awaitGrant(invite, onCode) {
  for (;;) {
    await owner.call("account");
    try {
      const [code, picture] = await owner.callNow("beginLink", invite, seed, owner.newLinks());
      find("code", "link-code").textContent = code;
      find("img", "link-picture").src = URL.createObjectURL(new Blob([picture], { type: "image/svg+xml" }));
      onCode();
      return await owner.callNow("grant");
    } catch (error) {
      if (!(error instanceof Ended)) throw error;
    }
  }
}

copies(find("button", "copy-link-code"), () => find("code", "link-code").innerText);
