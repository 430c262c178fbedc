// The worker's language. The English words are the keys of the catalogues in `swarmpost-languages`.

import { shortKey } from "./short-key.js";

/** Each as its speakers call it. */
export const LANGUAGES = {
  en: "English",
  ar: "العربية",
  es: "Español",
  fr: "Français",
  ht: "Kreyòl ayisyen",
  sw: "Kiswahili",
  uk: "Українська",
};
/** Where the browser keeps the worker's choice. */
export const CHOICE = "language";
/** A catalogue has the forms that its language uses, in this order. */
const PLURAL_FORMS = ["zero", "one", "two", "few", "many", "other"];

function chosen() {
  try {
    return localStorage.getItem(CHOICE) ?? "";
  } catch {
    // Sites may be forbidden to save anything.
    return "";
  }
}

const codeOf = (/** @type {string} */ tag) => tag.split("-")[0].toLowerCase();

/**
 * @param {string} code
 * @returns {Promise<Map<string, string[]>>}
 */
export async function fetchCatalogue(code) {
  if (code === "en") return new Map();
  return new Map(Object.entries(await (await fetch(new URL(`languages/${code}.json`, import.meta.url))).json()));
}

export const wanted = [chosen(), ...navigator.languages].map(codeOf).find((code) => code in LANGUAGES) ?? "en";
// Mail in a page of English is better than no page.
const catalogue = await fetchCatalogue(wanted).catch(() => new Map());
export const language = catalogue.size ? wanted : "en";
const isMirrored = language === "ar";

/** Some browsers give a tag such as `en-US@posix`, which `Intl` refuses. */
function isWellFormed(/** @type {string} */ tag) {
  try {
    return Boolean(new Intl.Locale(tag));
  } catch {
    return false;
  }
}

/** For dates and numbers: the browser's region of that language, if it has one. Few browsers know Creole's. */
export const locales = [
  ...navigator.languages.filter((tag) => codeOf(tag) === language && isWellFormed(tag)),
  language,
  "fr",
];
const numbers = new Intl.NumberFormat(locales);
const rules = new Intl.PluralRules([language, "fr"]);
const forms = PLURAL_FORMS.filter((form) => Object(rules.resolvedOptions().pluralCategories).includes(form));

/** @type {(english: string) => string[] | undefined} */
const lookUp = (english) => catalogue.get(english) ?? catalogue.get(shortKey(english));

/** @param {number} number */
export const digits = (number) => numbers.format(number);

/**
 * @param {string} words
 * @param {Record<string, string | number>} values
 */
function fill(words, values) {
  return words.replace(/\{(\w+)\}/g, (_, name) => {
    const value = values[name];
    if (typeof value === "number") return digits(value);
    // A Latin name must not reorder the Arabic around it.
    return isMirrored ? `\u2068${value}\u2069` : value;
  });
}

/**
 * @param {string} english It may have names in braces.
 * @param {Record<string, string | number>} [values] What takes their places.
 */
export function t(english, values = {}) {
  return fill(lookUp(english)?.[0] ?? english, values);
}

/**
 * Like `t`, for words that depend on `{count}`.
 * @param {number} count
 * @param {string} one
 * @param {string} other
 * @param {Record<string, string | number>} [values]
 */
export function plural(count, one, other, values = {}) {
  const known = lookUp(one);
  const words = known?.[forms.indexOf(rules.select(count))] ?? known?.at(-1) ?? (count === 1 ? one : other);
  return fill(words, { count, ...values });
}

/** The page's markup is in English, and has nothing of the worker's yet. */
function translateMarkup() {
  const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  const attributes = [...document.querySelectorAll("[placeholder], [aria-label], [alt]")].flatMap((element) =>
    ["placeholder", "aria-label", "alt"].flatMap((name) => element.getAttributeNode(name) ?? []),
  );
  /** @type {Node[]} */
  const nodes = attributes;
  while (texts.nextNode()) nodes.push(texts.currentNode);
  for (const node of nodes) {
    node.nodeValue &&= node.nodeValue.replace(/\S(.*\S)?/s, (words) => t(words.replace(/\s+/g, " ")));
  }
}

Object.assign(document.documentElement, { lang: language, dir: isMirrored ? "rtl" : "ltr" });
if (catalogue.size) translateMarkup();
