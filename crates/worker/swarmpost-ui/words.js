// Usage: node words.js [--check]. Gives each catalogue exactly the English that the page has, and lists what lacks a translation.
// With --check it changes nothing.

import { po } from "gettext-parser";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { parse } from "parse5";
import ts from "typescript";

import { SENTENCES } from "./page/core-sentences.js";

const PAGE = join(import.meta.dirname, "page");
const CATALOGUES = join(import.meta.dirname, "../swarmpost-languages/catalogues");
const isCheck = process.argv.includes("--check");

/** @type {Map<string, string | undefined>} Each with its plural, if it has one. */
const english = new Map();
/** @type {string[]} */
const problems = [];

/** @param {ts.Node} node */
function readScript(node) {
  if (ts.isCallExpression(node) && ts.isIdentifier(node.expression)) {
    const [first, second, third] = node.arguments.map((one) => (ts.isStringLiteral(one) ? one.text : undefined));
    if (node.expression.text === "t" && first) english.set(first, english.get(first));
    if (node.expression.text === "plural" && second) english.set(second, third);
  }
  ts.forEachChild(node, readScript);
}

/** @param {any} node */
function readMarkup({ nodeName, value, attrs = [], childNodes = [] }) {
  const attributes = Object.fromEntries(attrs.map((/** @type {any} */ { name, value }) => [name, value]));
  if (attributes.translate === "no" || nodeName === "title") return;
  for (const words of [value, attributes.placeholder, attributes["aria-label"], attributes.alt]) {
    if (words?.trim()) english.set(words.trim().replace(/\s+/g, " "), undefined);
  }
  childNodes.forEach(readMarkup);
}

const namesIn = (/** @type {string} */ words) => words.match(/\{\w+\}/g) ?? /** @type {string[]} */ ([]);

/**
 * @param {string} source
 * @param {string[]} forms
 * @param {number} wanted How many there should be.
 */
function faultOf(source, forms, wanted) {
  if (forms.length !== wanted || forms.includes("")) return "is not translated";
  // "One message" needs no number.
  const needed = namesIn(source).filter((name) => wanted === 1 || name !== "{count}");
  const fits = (/** @type {string} */ form) =>
    needed.every((name) => form.includes(name)) && namesIn(form).every((name) => source.includes(name));
  return forms.every(fits) ? undefined : "has other names in braces than its English";
}

/** @param {string} name */
function update(name) {
  const before = readFileSync(join(CATALOGUES, name), "utf8");
  const catalogue = po.parse(before);
  const old = catalogue.translations[""];
  const pluralForms = Number(catalogue.headers["Plural-Forms"].match(/nplurals=(\d)/)?.[1]);
  catalogue.translations[""] = { "": old[""] };
  for (const [msgid, msgid_plural] of [...english].sort(([a], [b]) => (a < b ? -1 : 1))) {
    const wanted = msgid_plural ? pluralForms : 1;
    const entry = { ...(old[msgid] ?? { msgstr: Array(wanted).fill("") }), msgid, msgid_plural };
    catalogue.translations[""][msgid] = entry;
    const fault = faultOf(msgid, entry.msgstr, wanted);
    if (fault) problems.push(`${name}: "${msgid}" ${fault}`);
  }
  const unused = Object.keys(old).filter((msgid) => msgid && !english.has(msgid));
  if (isCheck) problems.push(...unused.map((msgid) => `${name}: "${msgid}" is not used; run \`node words.js\``));
  else writeFileSync(join(CATALOGUES, name), po.compile(catalogue, { foldLength: 0 }));
}

for (const name of readdirSync(PAGE, { recursive: true, encoding: "utf8" })) {
  const text = () => readFileSync(join(PAGE, name), "utf8");
  if (name.endsWith(".html")) readMarkup(parse(text()));
  if (name.endsWith(".js")) readScript(ts.createSourceFile(name, text(), ts.ScriptTarget.Latest));
}
for (const { shown } of SENTENCES) english.set(shown, undefined);
readdirSync(CATALOGUES)
  .filter((name) => name.endsWith(".po"))
  .forEach(update);
problems.forEach((problem) => console.error(problem));
process.exitCode = problems.length ? 1 : 0;
