// Numbers in users' text keep the order in which they were typed.
// Beside Arabic, a browser would draw "-1.29, 36.82" as "-36.82 ,1.29", which is another place.

const RIGHT_TO_LEFT = String.raw`[\p{L}&&[\p{scx=Arab}\p{scx=Hebr}\p{scx=Syrc}\p{scx=Thaa}\p{scx=Nkoo}\p{scx=Adlm}]]`;
const HAS_RIGHT_TO_LEFT = RegExp(RIGHT_TO_LEFT, "v");
/** What lies between two such letters or line ends, less the spaces and marks at its edges. */
const RUN = RegExp(
  String.raw`(?:[+\-−]|\((?=\+?\p{Nd}+\) ?\p{Nd})){0,2}(?=[[\p{L}\p{Nd}]--${RIGHT_TO_LEFT}])[^\n${RIGHT_TO_LEFT}]*(?<=[\p{L}\p{Nd}°])`,
  "gv",
);

/** @param {string} text */
export const isMixed = (text) => HAS_RIGHT_TO_LEFT.test(text) && /\p{Nd}/u.test(text);

/**
 * The text, with each run that has a digit in an element that is drawn from left to right.
 * @param {string} text
 * @param {(start: number, end: number) => (Node | string)[]} draw Draws a part of it.
 */
export function withNumbers(text, draw = (start, end) => [text.slice(start, end)]) {
  const parts = [];
  let drawnTo = 0;
  for (const { 0: run, index } of text.matchAll(RUN)) {
    if (!/\p{Nd}/u.test(run)) continue;
    const element = document.createElement("span");
    const before = text.slice(drawnTo, index).split("\n").at(-1) ?? "";
    element.className = "numbers";
    // A line takes its direction from its first letter, unless that is isolated.
    element.classList.toggle("first", !HAS_RIGHT_TO_LEFT.test(before));
    element.append(...draw(index, index + run.length));
    parts.push(...draw(drawnTo, index), element);
    drawnTo = index + run.length;
  }
  return [...parts, ...draw(drawnTo, text.length)];
}
