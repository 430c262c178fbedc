# Cursors: a number and a tag

## Problem
A cursor was an item's number, with a check of its mailbox. After `accept-loss` the numbers were used again, so a reader passed over *new* mail:
of six sends, `fetch` printed the sixth, and `drop` deleted the rest unseen. Restoring every disk from a backup does the same, with no command at all.

## Options
An exhaustive search of sends, resends, expiry, backups, restores and reads, to 11 steps, asked whether a held item could lie behind an accepted cursor unseen.

| what a cursor holds beside its number | result |
|---|---|
| nothing | skips after one restore |
| a count of accepted losses | skips when one backup is restored twice, since both histories then have the same count |
| the last item's message ID | skips when that message is resent, and gets the same number after different mail |
| eight random bytes that the leader drew for that item | Chosen. Nothing skipped in 805,727 states. |

A tag costs 8 bytes in the log and 8 in the index for each item, and 8 for each page on the link. It also does the old check's work, so `ForeignCursor` and
`FutureCursor` became one refusal with one remedy. A cursor whose item is gone is accepted without a look, since it hides nothing, so no tag outlives its item.
Released items and cursors have a tag of zeros. That is a tag like any other: as a wildcard it would have let a released cursor skip new mail.

A reader who was behind the cut still has a good cursor, and would never hear of the loss. So each page carries the mark of the log's history. An entry for it was planned,
and not needed: the replica already draws one, and keeps it through moves. If every disk is restored with no command, nobody knows, and that reader cannot be told.

## Dropped apart from expired
One device's `drop` made another say "expired". Telling the two apart exactly would need a list of every drop. A lane keeps one number, the last item dropped.
Mail that expired before a later drop then counts as dropped, but the device that dropped it had been told.

## Newest first
These were reasoned, and not measured against each other.

| option | why not, or why |
|---|---|
| A second request for the newest mail | One more onion for each mailbox, and neither stream knows what the other has sent. |
| One stream, backwards from the newest | The cursor cannot move until the very end, so nothing is in order, or can be dropped, until everything has come. |
| One stream: the newest few upwards, live mail on from there, and the backlog upwards from the cursor | Chosen. A stream leaves at most one range beyond the cursor, and the cursor moves all the while. |

A cut link would fetch the newest mail again, so a request lists the ranges that the reader has. Each ends in a tag, or a range from before a restore would hide new mail just
as a cursor did. Live mail still waits behind what is in flight, up to the circuit's window of 192 KiB.
