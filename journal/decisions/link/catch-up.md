# Catch-up: keeping a slow link full

## Problem
A backlog should take at most 1.15 times the link's floor on `geo` and 1.25 on `edge`. Headers, padding and lost packets take 8 to 12%
of that, which leaves about ten seconds of a short catch-up for connecting and for every fault on the way.

## Design
Text comes on one stream. Parts are asked for on three more, which the guard serves oldest first, so a lost request never empties the pipe.
Asking far ahead is free, since only bytes that cross the link can be wasted. No other scheme was built.

## What the first run showed
`scenarios/homecoming-short.toml`, one run each, as multiples of the floor. The first ran on a much busier machine, and the link's controller also changed between them.

| | `geo` worst | `edge` median, worst | `geo` text median, worst |
|---|---|---|---|
| first | 1.31 | 1.17, 1.69 | 2.16, 4.40 |
| after the two fixes below | 1.155 | 1.14, 1.20 | 1.59, 2.41 |

- The seven slowest `edge` workers had all sent a photo meanwhile. Their 600-byte requests for parts were bulk, and waited 30 to 70 s behind their own upload.
  Now any stream with little waiting goes first.
- When a guard lost power in mid-download, the worker first timed out the request, then timed out its repeat, and only then dialled: 4 to 17 s.
  A download that stops dead now starts the dial after two round trips, and the old link is kept in case it speaks first.

The worst text catch-ups are of workers whose guard lost power during those 15 seconds.

## Resuming inside a part
A simulated client killed every 4 to 9 s on `geo` downloaded 1.31 times its mailbox, against a limit of 1.25. Half a part was repeated
after each kill, and on a 40 kbit/s link a spell shorter than 7 s could never finish one. Smaller parts would have meant more items on
every member. Instead the start of a part is stored as it arrives, and a request can skip those bytes. The test passes with its limit
unchanged; on ten other seeds, one came to 1.26.
