# N2427: a slow host still held a text for minutes

Status: fixed

**Found by** the tester of clients (a model), in a real browser.

**How it showed.** While the host held back the codecs, five files held a text for 73 s.

**Cause.** [N1896](N1896-slow-host-holds-texts.md)'s 15 s began anew for each user of the codecs, and they wait in turn.

**Fix.** Callers that follow one another within 15 s share one deadline. That also covers a host that fails slowly.

**Cost.** More files wait for **Edit**.

**Test.** "texts pass files while the host holds back the codecs" in `browser/app-mishaps.test.js`.
