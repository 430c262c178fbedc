# N6373: `search` no longer found an order that had been closed

Status: fixed, and never released

**Found by** a tester of the fixes (a model), and a browser test.

**How it showed.** `history` had its words, and `search` did not.

**Cause.** An order that no longer stands had been made to count as a corrected text, which a search leaves out.

**Fix.** A search finds it, and its line says that it no longer stands.

**Test.** The browser test "a corrected order passes for current in no list".
