// A browser asks for each of the page's modules once, and runs none if one fails. So this needs none of them.

// The words of waiting are translated while the rest comes.
import(new URL("../language.js", import.meta.url).href).catch(() => {});

import(new URL("../main.js", import.meta.url).href).catch(() => {
  const [text, failure, progress, retry] = ["text", "failure", "progress", "retry"].map(
    (name) => /** @type {HTMLElement} */ (document.getElementById(`opening-${name}`)),
  );
  text.textContent = failure.textContent;
  failure.remove();
  [progress.hidden, retry.hidden] = [true, false];
  retry.onclick = () => location.reload();
});
