// Leaving less to seize: a conversation's timer, and wiping this device.

import { call, keyBytes, readList } from "./api.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { period } from "./format.js";
import { shell } from "./shell.js";

const CHOICES = [0, 3600, 86_400, 7 * 86_400, 28 * 86_400];

/** @param {import("./api.js").Conversation | undefined} open */
export function showTimer(open) {
  if (!open) return;
  const { key, group } = open;
  const now = open.disappears_after ?? 0;
  const [choice, banner] = [find("select", "timer"), find("p", "disappearing")];
  const fate = now ? `disappear ${period(now)} after they are read` : "stay";
  banner.hidden = !now && !open.timer_unconfirmed;
  banner.textContent = open.timer_unconfirmed
    ? `Your new messages ${fate}. Theirs keep the earlier timer until their device has fetched this change.`
    : `New messages ${fate}.`;
  showAll(choice, [...new Set([...CHOICES, now])], (seconds) =>
    make("option", { value: String(seconds) }, seconds ? `After ${period(seconds)}` : "Never"),
  );
  choice.value = String(now);
  choice.disabled = !!group && !(group.you_are_admin && group.state === "active");
  choice.onchange = attempt(async () => {
    const seconds = Number(choice.value);
    await readList();
    await call("SetTimer", { conversation: keyBytes(key), seconds });
  });
}

find("button", "wipe").onclick = attempt(async () => {
  const question =
    "Destroy the key and all mail on this device, sent or not? Only your recovery phrase brings the address back.";
  if (await ask(question, "Wipe")) await shell.wipe();
});
