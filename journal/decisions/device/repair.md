# Repairing a worker's store

## Problem
`repair` set a damaged store aside and started an empty one. One flipped bit cost the outbox, contacts, groups' keys and all history older
than 14 days. Only the `sealed` columns could be verified: nothing guarded `doubted`, a contact's key, or a queued file.

## Options
| question | option | why, or why not |
|---|---|---|
| How are rows reached? | SQL, stepping past errors | It needs the header, the schema and every page above the row, so a cut file gives nothing |
| | SQLite's recovery extension | It is not in the bundled source, and calling it needs `unsafe` |
| | **Reading the pages** | About 150 lines, for a format that is frozen |
| How is a row known to be intact? | Rules for each table, against the sealed columns | `doubted`, members and seen IDs have nothing to be checked against |
| | **A checksum in a generated column** | SQLite keeps it on every write, and it names the row's table. The file is 3% larger. It made the store version 2 |
| How is the loss known? | From gaps in row numbers | It misses a lost tail, and takes deletions for losses |
| | **Counts kept by triggers** | Exact, unless that one page is lost too |
| Sequence numbers | Work out the highest used | It may be in a lost row |
| | **A new device number** | Nothing can repeat. A recipient cannot notice a lost last message as a gap |

On a store of 100,000 messages, with 300 flipped bits and its last 200 kB cut off, a repair took 1.5 s and counted 558 messages lost. The next
sync delivered exactly 558, and sent all 50 that were queued. Fetching that whole store takes 8.8 to 9.4 s of CPU, and took 8.4 to 9.3 before.

## Wrong guesses
- Triggers were expected to cost little. They made SQLite keep an undo journal for each statement, in a temporary file: three times the writes. It is now in memory.
- Merging two partial indexes into one made `fetch` scan the table for each batch: 15 s against 1.7.
- Only the mailboxes being read were set back to their start. A seeded cut kept a group's cursor and lost its keys, so its posts never came back.
- Setting a cursor back would have reported all mail that ever expired as missed. A mailbox now remembers how far it had been read.
- One kind of damage at a time was expected to cover it. Lost pages, flips and a cut together showed that a repair could reseal queued posts for an
  old epoch, which a removed member can read; leave an admin with an old list of members; and pass over a `Welcome` as seen though its keys were lost.
- SQLite's `integrity_check` was trusted. It passes an empty index whose page has turned into a branch, which left 2 of 1,040 damaged devices unable to
  work while `repair` called them sound. Each index is now also used once.
- Nobody had thought of the log. SQLite treats a bad frame as its torn end, so one flipped bit after a crash silently undid every later commit.
  A second commit beyond the bad frame proves that it had been fsynced, and that is now looked for before SQLite opens the file.
- Commands were assumed to close the store. A test that flipped a byte of `mail.db` missed now and then, because 66 of 300 sends exited while another thread
  was closing it, and left their mail in the log. Dropping the last `Client` now waits for that: 0 of 300.

## Left as it is
- Reading again costs all unexpired text, however few messages were lost. Their numbers in the mailbox are lost with them.
- If the counts are lost, the next message is numbered a million higher, so that no number is used twice.
- A row that is damaged in a plain column and then updated gets a fresh checksum. Sealed columns still fail.
- A damaged store of version 1 has no checksums, so nothing is salvaged from it. A sound one is upgraded when opened, in 1.1 s for 100,000 messages.
