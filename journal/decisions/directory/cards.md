# Cards' serials, hosts and duties

## Which card is newer

At `dcf1e50` the last card admitted won, so admitting the first `cards.txt` again put every address back.

| option | verdict |
|---|---|
| The directory remembers old cards, and refuses those | It grows, and a node could never return to an address. |
| A serial in `node.toml` | Whoever edits the address forgets it. |
| The time at which `node.toml` was changed | Copying a folder or restoring a file changes it, in either direction. |
| **The folder's `card` file is rewritten when the settings differ, with the next serial or the time, whichever is higher** | Chosen. The same settings always give the same card, and `admit FOLDER` no longer offers a stale one. |

The audit's clumsy operator found the weak spot: once a copy of a node has been admitted at another address, the original's card is the older, for good. Printing a fresh serial every time would cure that, but then no two runs of
`config check` would agree, and configuration management would see a change in each. So `admit` says that the card is older, and that deleting the file gives a new one.

## Hosts

Names are compared without letter case. Sharing an address is checked by the command, not by the directory, because only the operator can know that it is meant. A host remembers the addresses that its relays have had,
so a former guard that comes back under a new name and key gets its old duty, and storage there is refused.

## Duties

A new host gets the duty with the fewest hosts, and middles win a tie. That makes the first hosts after an upgrade middles, with no special case. It also made replacing one read guard of six take up to three admissions, so a tie now
goes first to a duty with a silent host, and `--duty` covers the replacement of a live one.
