// The recovery phrase. A browser may delete all that it keeps, so the app asks until the phrase is on paper.

import { attempt, find, make } from "../dom.js";
import { t } from "../language.js";
import * as owner from "./owner.js";

const dialog = find("dialog", "phrase");
const [words, check] = [find("ol", "words"), find("form", "phrase-check")];
const ASKED_WORDS = 3;

export async function showPhrase() {
  /** @type {string[]} */
  const phrase = (await owner.callWithKey("phrase")).split(" ");
  const third = phrase.length / ASKED_WORDS;
  const places = Array.from({ length: ASKED_WORDS }, (_, part) => part * third + Math.floor(Math.random() * third));
  const fields = places.map(() => make("input", { required: true, autocomplete: "off", autocapitalize: "none" }));
  words.replaceChildren(...phrase.map((word) => make("li", {}, word)));
  find("div", "asked-words").replaceChildren(
    ...fields.map((field, part) => make("label", {}, t("Word {number}", { number: places[part] + 1 }), field)),
  );
  check.onsubmit = attempt(async () => {
    const wrong = places.find((place, part) => fields[part].value.trim().toLowerCase() !== phrase[place]);
    if (wrong !== undefined)
      throw new Error(t("That is not word {number}. Look at the words again.", { number: wrong + 1 }));
    await owner.call("notePhraseWritten");
    find("div", "phrase-notice").hidden = true;
    dialog.close();
  });
  showStep(false);
  dialog.showModal();
}

/** @param {boolean} isChecking */
function showStep(isChecking) {
  find("div", "phrase-shown").hidden = isChecking;
  check.hidden = !isChecking;
}

find("button", "written").onclick = () => showStep(true);
find("button", "words-again").onclick = () => showStep(false);
find("button", "write-phrase").onclick = attempt(showPhrase);
dialog.onclose = () => [words, find("div", "asked-words")].forEach((list) => list.replaceChildren());
