# The page's secret stays in the browser's history

Status: fixed

**Known** from the documents' caveats. On real processes, a link that had been opened let a second caller in, from the same machine and until `ui` ended.

**Cause.** The link was the only proof that a browser is the worker's, and browsers record the links that they open or download.

**Fix.** The page chooses a new secret, keeps it in local storage, and gives it to the server, which takes only the first. From then on the link gives the page's code and no mail.
Files are saved from memory, and pictures have no "Save image", so the new secret is in no list of downloads. A cookie would not do: browsers send it to every port of 127.0.0.1.

**Cost.** A second browser, or a new private window, needs `ui` to be run again. A script can use the link only until a browser has opened it.
The first browser keeps its way in until `ui` ends, so that a closed tab can be opened again.

**Tests.** "nothing that a browser records lets another caller in", in `browser/details.test.js`, and `a_link_that_has_been_claimed_gives_only_the_pages_files`.
They replace a test that asked for the page twice without running it, as no browser does.
