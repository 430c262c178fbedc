# A lost answer goes again as it now stands

## The problem

A reply to a roll call was kept in custody as a sealed notice, and went again as it was. So a laptop repeated its "safe" after the phone had asked for help ([N6030](../../bugs/N6030-loss-calls-somebody-safe.md)), and a lost call for help had no state, no mark and no place in a backup ([N6031](../../bugs/N6031-lost-call-for-help-stays-lost.md)).

## Options

These were weighed by reasoning. Only the chosen ones were built.

| question | chosen | not chosen, and why |
|---|---|---|
| How a device knows that a lost notice was a reply | **Seals in the reply's ID,** which a stub keeps | A table of IDs, which would outlast the stubs and grow. A field in the stub, which changes a stored format |
| What goes again | **The answer in force, newly sealed** | The old notices and then the answer in force: a link that is cut between them leaves "safe" on the board |
| A deleted call, whose note is gone | **Its sealed reply too, if that still stands** | Only the bare answer, which would lose a position that the manual promises |
| A device without the stub | **It sends a call for help again when the map shows a loss** | Stubs for notices in backups, which would not help a linked laptop whose phone is gone. Sending every standing call for help after each restore, which shows a saved answer as unsaved |

A device without the stub never repeats "safe". A board that lacks it errs towards looking for somebody.

## Costs

A reply's ID has 56 random bits instead of 128. It need only differ from the other IDs in one mailbox, and nobody else can make its seals.
