# N4440: three buttons failed in every language but English

Status: fixed. It was never released.

**Found by** a reader of the code (a model).

**Cause.** A script wrapped the page's strings for translation. "Cancel", "Discard" and "Vouch" are both buttons and names of the core's requests, and both were wrapped. The tests that press those buttons run in English.

**Fix and test.** The names are plain again. ESLint refuses a translated word as a request's name, as a change to a group, or in a comparison.
