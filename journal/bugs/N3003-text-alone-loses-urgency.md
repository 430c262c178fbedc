# N3003: an urgent message whose file was deleted goes again as an ordinary one

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** After `delete --file` and a loss, the reader got the text with `urgent: false`.

**Cause.** `Body::FileDeleted` stores no urgency.

**Fix.** Deleting a sent file leaves a name among those that the device has seen, if its message was urgent. The text that goes alone takes its urgency from that. A field in the record would have needed a new format.

**Cost, and what is left.** The text's item has no urgent mark, so it does not pass its reader's backlog. The mark would be the end of the file's own item ID, which the text [must not take](N2701-caption-blocks-its-file.md).

**Test.** `regressions/known/text_alone_loses_urgency`, which failed before.
