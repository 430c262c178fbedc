# The page's secret stays in the browser's history

Status: open

**Known** from the documents' caveats. On real processes, a link that has been opened lets a second caller in. It is worthless once `ui` ends, and works only from the same machine.

**Cause.** The link is the only proof that a browser is the worker's, and browsers record the links that they open, fragments included.

**Considered**, and not built.

- A link that works once, and is traded for a secret in the tab's storage. The printed link could then not open a second tab, or a closed one again, and scripts that ask the page's server by it would break. Pictures and downloads would put the new secret into links again.
- A cookie. Browsers send it to every port of 127.0.0.1, so any other user's server on the machine could collect it.

**Test**, expected to fail: `guesses::open_k43_a_link_…` in the command's tests.
