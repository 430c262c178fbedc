# N3003: an urgent message whose file was deleted goes again as an ordinary one

Status: open

**Found by** the tester of the core (a model), on real processes.

**How it showed.** After `delete --file` and a loss, the reader got the text with `urgent: false`.

**Cause.** `Body::FileDeleted` stores no urgency.

**Fix.** None has been tried.

**Test.** `regressions/known/text_alone_loses_urgency`, which is expected to fail.
