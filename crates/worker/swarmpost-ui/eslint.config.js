import js from "@eslint/js";
import globals from "globals";

const markup = ["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
  property,
  message: "Other people's text must stay text: build elements with make().",
}));

const SAYS = "Words that a worker sees go through t() or plural(), so that they are in the catalogues.";
const TRANSLATED = "CallExpression[callee.name=/^(t|plural)$/]";
/** A class, a selector, a key's name, a state or a request of the core, and what only a programmer sees. */
const NOT_WORDS = [
  `${TRANSLATED} > *`,
  "Property[key.name=/^(className|cause|name)$/] *",
  "Property > .key",
  "NewExpression[callee.name=TypeError] *",
  "AssignmentExpression[left.object.name=document] *",
  "CallExpression[callee.name=button] > :nth-child(3) *",
  "BinaryExpression[operator=/==/] > *",
  "CallExpression[callee.name=/^(call|changeGroup|finish|matchMedia)$/] *",
  "CallExpression[callee.property.name=/^(querySelector(All)?|closest|matches|end|error|matchAll)$/] *",
].join(", ");
const SHOWN = [
  "CallExpression[callee.name='make'] > Literal.arguments:not(:first-child)",
  "CallExpression[callee.name=/^(ask|button)$/] > Literal:first-child",
  "CallExpression[callee.name='ask'] > Literal",
  "AssignmentExpression[left.property.name=/^(textContent|placeholder|ariaLabel|title)$/] > Literal",
  "Property[key.name=/^(textContent|placeholder|ariaLabel|title|alt)$/] > Literal",
].join(", ");
const words = [
  `Literal[raw=/^".*([A-Za-z]{2}[,:.]? [A-Za-z]{2}|[A-Z][a-z]+[.…:]).*"$/]:not(${NOT_WORDS})`,
  `:matches(ConditionalExpression, LogicalExpression, Property) > Literal[raw=/^"[A-Z][a-z]+"$/]:not(${NOT_WORDS})`,
  `TemplateElement[value.raw=/[A-Za-z]{2}[,:.]? | [A-Za-z]{2}/]:not(${NOT_WORDS})`,
  `:matches(${SHOWN})[value=/[A-Za-z]/]`,
  "CallExpression[callee.name='t'] > :first-child:not(Literal)",
  "CallExpression[callee.name='plural'] > :matches(:nth-child(2), :nth-child(3)):not(Literal)",
].map((selector) => ({ selector, message: SAYS }));
words.push({
  selector: `:matches(CallExpression[callee.name=/^(call|changeGroup)$/], BinaryExpression[operator=/==/]) > ${TRANSLATED}`,
  message: "The core's names are never translated.",
});
/** These make the translations, or run in threads whose errors are in `core-sentences.js`. */
const SPEAK_ENGLISH = ["language", "core-*", "app/{worker,codecs,calls,service-worker}"].map(
  (name) => `page/${name}.js`,
);

export default [
  js.configs.recommended,
  { rules: { eqeqeq: "error", "prefer-const": "error", "no-restricted-properties": ["error", ...markup] } },
  { files: ["page/**"], languageOptions: { globals: globals.browser } },
  { files: ["page/**"], ignores: SPEAK_ENGLISH, rules: { "no-restricted-syntax": ["error", ...words] } },
  {
    files: ["browser/**", "order-functions.js", "site.js", "words.js"],
    languageOptions: { globals: { ...globals.node, ...globals.browser } },
  },
];
