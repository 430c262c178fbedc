// Leaving less to seize: a conversation's timer, and wiping this device.

import { call, keyBytes, readList } from "./api.js";
import { ask, attempt, find, make, showAll } from "./dom.js";
import { period } from "./format.js";
import { t } from "./language.js";
import { shell } from "./shell.js";

const CHOICES = [0, 3600, 86_400, 7 * 86_400, 28 * 86_400];

/** @param {import("./api.js").Conversation | undefined} open */
export function showTimer(open) {
  if (!open) return;
  const { key, group } = open;
  const now = open.disappears_after ?? 0;
  const [choice, banner] = [find("select", "timer"), find("p", "disappearing")];
  const after = { period: period(now) };
  const agreed = now ? t("New messages disappear {period} after they are read.", after) : t("New messages stay.");
  const own = now
    ? t("Your new messages disappear {period} after they are read.", after)
    : t("Your new messages stay.");
  banner.hidden = !now && !open.timer_unconfirmed;
  banner.textContent = open.timer_unconfirmed
    ? `${own} ${t("Theirs keep the earlier timer until their device has fetched this change.")}`
    : agreed;
  showAll(choice, [...new Set([...CHOICES, now])], (seconds) =>
    make("option", { value: String(seconds) }, seconds ? t("After {period}", { period: period(seconds) }) : t("Never")),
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
  const question = t(
    "Destroy the key and all mail on this device, sent or not? Only your recovery phrase brings the address back.",
  );
  if (await ask(question, t("Wipe"))) await shell.wipe();
});
