// Numbers, times and names as people read them.

const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1000) return `${bytes} B`;
  return bytes < 1e6 ? `${Math.round(bytes / 1e3)} kB` : `${(bytes / 1e6).toFixed(1)} MB`;
}

/** @param {number} milliseconds A sender's clock may say anything. */
export function time(milliseconds) {
  const date = new Date(milliseconds);
  if (Number.isNaN(date.getTime())) return "";
  const today = date.toDateString() === new Date().toDateString();
  return today ? clock.format(date) : `${calendar.format(date)}, ${clock.format(date)}`;
}

/**
 * @param {number} number
 * @param {string} noun
 */
export function count(number, noun) {
  return `${number.toLocaleString()} ${noun}${number === 1 ? "" : "s"}`;
}

/**
 * In the largest unit that is exact.
 * @param {number} seconds
 */
export function period(seconds) {
  const units = Object.entries({ day: 86_400, hour: 3600, minute: 60 });
  const [unit, size] = units.find(([, size]) => seconds % size === 0) ?? ["second", 1];
  return count(seconds / size, unit);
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
  return `“\u2068${name}\u2069”`;
}
