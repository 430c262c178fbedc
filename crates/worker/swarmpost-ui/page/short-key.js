// The page has all the English already, so the web app's catalogues name each sentence by a few letters.

/** @param {string} english */
export function shortKey(english) {
  const sum = [...english].reduce((sum, letter) => Math.imul(sum ^ letter.charCodeAt(0), 0x01000193), 0);
  // The letter keeps it from looking like a number, which an object would sort first.
  return `k${(sum >>> 7).toString(36)}`;
}
