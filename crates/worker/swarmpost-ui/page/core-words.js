// The core speaks English, and stores some of what it says. So the page knows its sentences by their words.

import { SENTENCES } from "./core-sentences.js";
import { t } from "./language.js";

/** What stands under one of these names is a sentence of the core too. Anything else may be a user's, and stays. */
const NESTED = ["why", "wish", "admin", "people"];

/**
 * An error, reason or event in the worker's language. Other words stay as they are.
 * @param {string} words
 * @returns {string}
 */
export function fromCore(words) {
  // A spreadsheet's problems have a line each.
  if (words.includes("\n  ")) return words.split("\n  ").map(fromCore).join("\n");
  const { pattern, shown } = SENTENCES.find(({ pattern }) => pattern.test(words)) ?? {};
  if (!pattern || !shown) return words;
  const values = { ...pattern.exec(words)?.groups };
  for (const name of NESTED) if (values[name]) values[name] = inPart(name, values[name]);
  return t(shown, values);
}

/**
 * @param {string} name
 * @param {string} words
 */
function inPart(name, words) {
  if (name === "why" || name === "wish") return fromCore(words);
  const [, named, more] = /^(.*?)(?:(?:^| and )(\d+) more)?$/s.exec(words) ?? [];
  const names = named.replace(/(?<=^|, )you(?=$|, )/, t("you")).replaceAll(" (revoked)", ` (${t("revoked")})`);
  if (!more) return names;
  return names
    ? t("{names} and {count} more", { names, count: Number(more) })
    : t("{count} more", { count: Number(more) });
}

const HEADINGS = Object.entries({
  "Roll call closed: This order no longer stands, and needs no answer.": t(
    "Roll call closed: This order no longer stands, and needs no answer.",
  ),
  // A closed call's own text has no heading.
  "This order no longer stands, and needs no answer.": t("Closed: its order no longer stands."),
  "Roll call, corrected: ": `${t("Roll call, corrected:")} `,
  "Roll call: ": `${t("Roll call:")} `,
});

/**
 * A post's text, with the heading that the core gives a roll call's in the worker's language.
 * @param {string} text
 */
export function postWords(text) {
  const [english, heading] = HEADINGS.find(([english]) => text.startsWith(english)) ?? ["", ""];
  // On a line of its own, the order keeps its own direction.
  return english === heading ? text : `${heading.trimEnd()}\n${text.slice(english.length)}`.trimEnd();
}
