# Signing the result, and cutting updates from stamps

## The problem

A worker may be any number of versions behind. Three days on 2,000 nodes must cost it under 30 kB, an idle hour online gets 40 kB
for everything, and the guard that serves the update is not trusted and may have restarted since the worker's version.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | What goes wrong |
|---|---|
| Send the whole map | 113,685 bytes (measured), or 7.6 s on `edge`. |
| A chain of signed diffs | 428 keys rotate in three days. At three signatures each, those alone are 83 kB. Guards must keep the history. |
| The directory signs a diff for each pair of versions | It would be needed for every returning worker, and must never be on the path. |
| Sign a hash of the result; stamp each entry with the version that last changed it | Whoever applies an update hashes the whole map again. |

With the last, three days of rotation, 60 replaced members and 5 new swarms come to 21,209 bytes, and one new key to 212. Cutting
an update takes 33 µs, a worker's first whole map 1.6 ms to verify, and a node's update 3.8 ms (dev profile; 2.1 ms at full
optimisation). A Merkle tree would remove most of that 3.8 ms. It was not built, since versions come at most once a second at that size.

## What had to be right

- **Stamps travel between nodes, and are signed.** A node that worked them out from its own before and after would miss an entry
  that changed and changed back in versions that it skipped, and a worker from in between would fail the hash for ever.
- **One key for each node.** The first types published the current and the next onion key. Workers only ever seal to the newest, and
  a second would add 14 kB to the three days.
- **Two version numbers.** Reports change the roster far more often than anything that a worker uses. The map's version moves only
  when its content does, so a minute of restarts sends workers nothing.
- **Removals are bounded.** Past 4,096 in one table the older half is forgotten, and anyone older gets that table whole.
