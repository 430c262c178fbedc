// Choosing another language than the browser's.

import { attempt, make } from "./dom.js";
import { CHOICE, LANGUAGES, fetchCatalogue, language, t } from "./language.js";

/** @param {HTMLSelectElement} choice */
async function choose(choice) {
  await fetchCatalogue(choice.value).catch(() => {
    choice.value = language;
    throw new Error(t("That language has yet to be downloaded. Try again with a connection."));
  });
  localStorage.setItem(CHOICE, choice.value);
  dispatchEvent(new Event("language"));
  location.reload();
}

for (const place of document.querySelectorAll(".language")) {
  const options = Object.entries(LANGUAGES).map(([value, name]) => make("option", { value, lang: value }, name));
  const choice = make("select", { autocomplete: "off", ariaLabel: t("Language") }, ...options);
  choice.value = language;
  choice.onchange = attempt(() => choose(choice));
  const caution = t(
    "A machine made this translation, and nobody has reviewed it. If words are wrong, send your coordinator a picture of them, with better ones.",
  );
  place.append(choice, ...(language === "en" ? [] : [make("p", {}, caution)]));
}
