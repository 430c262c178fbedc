// Says that mail has come while the app is out of sight. A lock screen shows it, so it has no name and no text.

import { attempt, find } from "../dom.js";
import { t } from "../language.js";

const button = find("button", "notify");

/**
 * Each conversation's last message and unread count, at the last look.
 * @type {Map<string, {row: number, unread: number}> | undefined}
 */
let known;
/** How many had asked for help in the worker’s roll calls. */
let inNeed = 0;

const registration = () => navigator.serviceWorker?.getRegistration();

/** @param {import("../api.js").State} state */
export async function notify({ conversations, roll_calls }) {
  const wereInNeed = inNeed;
  inNeed = roll_calls.reduce((sum, { in_need }) => sum + in_need, 0);
  const before = known;
  known = new Map(conversations.map(({ key, last, unread }) => [key, { row: last?.row ?? 0, unread }]));
  const news = conversations.filter(({ key, last, unread, blocked }) => {
    const old = before?.get(key) ?? { row: 0, unread: 0 };
    // The count stops at a hundred.
    return !blocked && (unread > old.unread || (unread > 0 && last?.state === "received" && last.row > old.row));
  });
  const isUrgent = inNeed > wereInNeed || news.some(({ urgent }) => urgent);
  if (news.length === 0 && !isUrgent) return;
  if (!before || !document.hidden || globalThis.Notification?.permission !== "granted") return;
  const body = isUrgent ? t("An urgent message has come") : t("New messages have come");
  // One with the same tag replaces it without another sound.
  await (await registration())?.showNotification("Swarmpost", { body, tag: body, icon: "app/icon-192.png" });
}

document.addEventListener("visibilitychange", async () => {
  if (!document.hidden) (await (await registration())?.getNotifications?.())?.forEach((shown) => shown.close());
});

button.hidden = globalThis.Notification?.permission !== "default";
button.onclick = attempt(async () => (button.hidden = (await Notification.requestPermission()) !== "default"));
