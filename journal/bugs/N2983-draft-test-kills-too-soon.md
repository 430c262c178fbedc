# N2983: a test of drafts killed the browser too soon

Status: fixed

**Found by** the fixer of the web app (a model). "With no network and no host it starts…" failed once on a busy machine, with the text that had just been sent in place of the draft.

**Cause.** The test waited until any draft was stored. Drafts are written once a second, so that could still be the earlier text.

**Fix.** It waits for its own draft. What it demands afterwards is unchanged.

**Cost.** None.

**Test.** That one, in `browser/app-mishaps.test.js`. It then passed four times of four.
