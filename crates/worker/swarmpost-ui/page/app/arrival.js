// A browser asks for each of the page's modules once, and runs none if one fails. So this needs none of them.

import(new URL("../main.js", import.meta.url).href).catch(() => {
  const [text, progress, retry] = ["text", "progress", "retry"].map(
    (name) => /** @type {HTMLElement} */ (document.getElementById(`opening-${name}`)),
  );
  text.textContent = "A part of the app could not be loaded. Check your connection.";
  [progress.hidden, retry.hidden] = [true, false];
  retry.onclick = () => location.reload();
});
