// Numbers, times and names as people read them.

import { digits, locales, plural, t } from "./language.js";

const clock = new Intl.DateTimeFormat(locales, { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat(locales, { month: "short", day: "numeric" });
const tenths = new Intl.NumberFormat(locales, { minimumFractionDigits: 1, maximumFractionDigits: 1 });

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1000) return t("{size} B", { size: bytes });
  if (bytes < 1e6) return t("{size} kB", { size: Math.round(bytes / 1e3) });
  return t("{size} MB", { size: tenths.format(bytes / 1e6) });
}

/** @param {number} milliseconds A sender's clock may say anything. */
export function time(milliseconds) {
  const date = new Date(milliseconds);
  if (Number.isNaN(date.getTime())) return "";
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock.format(date) : t("{day}, {time}", { day: calendar.format(date), time: clock.format(date) });
}

/** @param {number} seconds As on a stopwatch. */
export function minutes(seconds) {
  const rest = Math.floor(seconds % 60).toLocaleString(locales, { minimumIntegerDigits: 2 });
  return `${digits(Math.floor(seconds / 60))}:${rest}`;
}

/** @param {number} milliseconds */
export const day = (milliseconds) => new Date(milliseconds).toLocaleDateString(locales);

/** @param {(string | number | false | null | undefined)[]} parts Those that are not empty, one after the other. */
export function listed(parts) {
  const present = parts.filter(Boolean).map(String);
  return present.length ? present.reduce((first, second) => t("{first}, {second}", { first, second })) : "";
}

/**
 * @param {string} first
 * @param {string} second
 */
export const both = (first, second) => t("{first} and {second}", { first, second });

/**
 * @param {string} what
 * @param {string} why
 */
export const because = (what, why) => (why ? t("{what}: {why}", { what, why }) : what);

/** @param {number} count */
export const messageCount = (count) => plural(count, "{count} message", "{count} messages");

/**
 * In the largest unit that is exact.
 * @param {number} seconds
 */
export function period(seconds) {
  if (seconds % 86_400 === 0) return plural(seconds / 86_400, "{count} day", "{count} days");
  if (seconds % 3600 === 0) return plural(seconds / 3600, "{count} hour", "{count} hours");
  if (seconds % 60 === 0) return plural(seconds / 60, "{count} minute", "{count} minutes");
  return plural(seconds, "{count} second", "{count} seconds");
}

/**
 * @param {string | null | undefined} name
 * @param {string | null} address
 */
export function nameOr(name, address) {
  return name ?? `${address?.slice(0, 12)}…${address?.slice(-6)}`;
}

/**
 * A name in quotes, whose direction cannot reorder the sentence around it.
 * @param {string} name
 */
export function isolated(name) {
  return t("“{name}”", { name: `\u2068${name}\u2069` });
}
