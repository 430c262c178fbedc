# What a home keeps, and what it says of it

Using 0.2.0 as a worker would turned up faults with one cause: the store was taken for the whole home, and one process for the only one.
Each has a test in `crates/swarmpost/tests/worker/{home,disk}.rs`.

## A deletion beside a reader

`delete` emptied SQLite's log with a truncating checkpoint. Beside an open read that waited out the 30 s busy timeout, and then said so in a row, which nobody read.

| option | |
|---|---|
| Treat the row as an error | Honest, but it still stalls, and the text stays until the last process closes the store |
| Overwrite the pages beneath the reader | The reader would see a damaged store |
| A key for each message | The key lies in the same pages |
| **A mark in the deleting transaction, and a checkpoint without waiting after every transaction while the mark stands** | Chosen |

The reader that was in the way finishes the job as its own transaction ends, and so does the next command after a crash. It costs one look-up by key after each transaction.
The command waits 2 s, which covers a follower's usual transactions, and then says that the text is not yet overwritten.

## Copies in `downloads`

`fetch` writes each file out, so a budget of 11 MB took 20.

| option | |
|---|---|
| Count every file twice | Wrong for a program that moves its files away, and for a worker who clears the folder |
| Write a copy only while it fits | The store fills the budget first, and then no message has a `path` |
| **Measure the folder, and set room aside for the copies that are still to be written** | Chosen |

Below half the budget nothing is measured, so a usual catch-up pays nothing. Above it the folder is listed once for each change to it.
The price: a worker who uses only the page, and has no passphrase, fills half the budget, since a later `fetch` would write it all out.

The same copies outlived `passphrase`, and the page's Delete. One call now removes them for both. It goes by contents and not by name, so a renamed copy goes, and an edited
one, which exists nowhere else, stays and is named. A copy is overwritten only if that was its last link.

## Who posts

`sequences` had each sender's key beside the group's mailbox, and `plain_addresses` had keys too. `seen` hashed a sender and label under a key that the store shows, so a guess could be checked.

Hashing the sender alone is not enough: the same hash, or the same device number, under the worker's own mailbox and a group's links the two, and the count of
messages tells which contact it is. So the hash covers sender and mailbox together, and masks the device number. Whether somebody has written at all is a table of its own.
A blinded value has 20 bytes, which no earlier one had, so a repair that takes a new store for an old one cannot blind it twice.

## Counts that drifted

`INSERT OR REPLACE` fires a delete trigger only with `recursive_triggers` on. Rewriting the one statement would have left the trap for the next table, so the connection sets that.
The upgrade counts the archives again. It cannot tell one that 0.2.0 lost from one that was never there.

## No inotify instance

Sockets or pipes in the home would need no instance, but FAT has neither. Polling always would cost an idle device 25 wake-ups a second. So only a process that gets no watcher polls, and it asks again each minute.
