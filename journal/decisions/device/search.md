# Searching sealed mail

Finding "bridge" took 21 commands and a filter. A search must work in any script, take under 100 ms on a million messages, put nothing readable on disk, keep nothing of deleted text, and cost a catch-up nothing.

## Options

Only the last was built. The others were ruled out by argument.

| option | why not |
|---|---|
| Open every message | Microseconds each, so seconds for a million |
| SQLite's FTS5 | Its terms are plain on disk. Blinded ones show how often each word occurs, and in which messages. The web app leaves it out, and a repair could not check its tables |
| A sealed filter for each message | An absent word reads them all: 64 MB for a million, at 64 bytes each |
| A sealed filter for each block | Every block has the common runs of letters, so a word made of them opens everything |
| An index of words | Chinese and Thai need a dictionary, and Arabic joins its articles and prepositions on |
| **A sealed index of runs of 1 to 4 characters, for each 2,048 rows** | Chosen. It is large |

## How it works

- A segment has 128 slices under a random key of its own. A search opens one slice for each run that it asks about, at most 12, and stops when no row is left. Then it opens those messages, and checks them.
- Triggers delete that key when any of the segment's messages or parts is added, changed or removed. So a deletion overwrites one small row, and not half a megabyte on a disk that may be full. A correction or an import has nothing to call.
- A segment with no index, or a damaged one, is read whole, and then indexed. The last, which still grows, is always read. So an upgrade converts nothing, and a catch-up indexes nothing.
- A request reads about 6 MB, and says where to go on, so that mail keeps moving.

## Figures

The test profile, on a machine with a load of over 50 on 32 cores. The store is from `examples/worded_store.rs`: a million texts of 5 to 30 words of this project's English documents. Each time is the median of five whole `swarmpost search` commands, in ms.

| words | hits shown | one message | a million |
|---|---:|---:|---:|
| `zambezi`, only in the oldest | 1 | 43 | 60 |
| `the` | 50 | 38 | 42 |
| `photo raft`, common and seldom together | 37 | 35 | 85 |
| `xylophone` | 0 | 48 | 54 |
| `桥` | 0 | 37 | 53 |
| `thereplica`, made of common runs | 0 | 41 | 81 |
| `the swarm mailbox guard photo` | 0 | 39 | 79 |

The first search for a rare word took 24 s, and grew the store from 515 to 767 MB.
A catch-up of 20,000 texts on loopback took 3.27, 3.38 and 3.57 s with the triggers, and 3.25, 3.34 and 3.46 s with them dropped.

## What is left

- The first search pays 24 µs for each message that is not indexed. Deleting a long conversation resets most segments. Indexing while idle would hide both, and cost those who never search the room.
- Runs of four were put in against words like `thereplica`. What they gain and cost alone was not measured.
- There is no stemming, ranking or search within one conversation.
