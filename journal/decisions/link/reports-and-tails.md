# Sketches before reports, and what was not shipped for the tails

Figures are median / p99 in seconds from `swarmpost-lab rehearse`, with the scenario's faults.

## Sketches first, and by their length
Reports of up to 16 KiB shared a priority with the sketches, and came between them. A reader also asked for a fifth of each photo, of which the sketch is about two thirds.
The figure `Legible` hid both, since it waits for every report too. `PhotosLegible` does not.

| `homecoming-real` on `geo`, 48 workers | photos legible | those and all other files |
|---|---|---|
| neither | 51.0 / 55.3 | 53.8 / 58.8 |
| sketches before reports, alone | 42.9 / 47.4 | 54.0 / 67.6 |
| asked for by length, alone | 45.9 / 53.9 | 48.3 / 65.0 |
| both | 37.8 / 42.0 | 48.7 / 65.7 |

With 200 workers a class, photos went from 51.3 / 56.8 to 37.8 / 42.2 on `geo`, and from 40.6 / 55.5 to 31.8 / 41.9 on `edge`. With all other files it was 55.7 / 67.3 to 50.2 / 57.8, and 42.6 / 62.5 to 41.6 / 57.4. Everything did not move.
On `edge` the p99 is the largest of eight mailboxes, which is 45% larger than their median.

The price is that a member sees a sketch's size to 1 KiB, beside the photo's. That was [taken back](ends-and-blocks.md).

## The first flight
| the newest 50 of 300, 400 workers: p90 / p99 | `geo` | `edge` |
|---|---|---|
| parity over 20 packets | 2.52 / 3.52 | 4.75 / 6.23 |
| over 30: shipped | 2.48 / 3.52 | the same |
| and a stand-in for the first onion on two streams | 2.36 / 3.11 | 4.67 / 5.51 |

The wider parity gains little by itself. It costs one packet, and also covers a long backlog's marks, on which urgent mail waits.

**Two streams were not built,** though the stand-in meets both targets. It squares the chance that a guard loses the first onion, which is how the lab fails a hop: each request by itself, after the transport has delivered it.
A real guard that is dead, paused or overloaded loses both copies, and packets that the link loses are already sent twice. So the gain would be the lab's alone, for a second stream and a check for repeats at every guard.

## Small reports after all text
Reports of under 8 kB travel in their heads, and are a fifth of the bytes before the last text. [The patch](../../experiments/small-reports-as-parts.patch) sends those of 1,000 bytes or more as parts.

| | text and previews | everything | kB down |
|---|---|---|---|
| `homecoming-real` on `geo`, 48 workers, as shipped | 21.6 / 25.6 | | |
| with the patch | 18.2 / 23.3 | | |
| `homecoming-text` on `geo`, as shipped | 20.6 / 26.4 | 20.6 / 26.4 | 1,190 |
| with the patch, on the first four of those eight seeds | 18.3 / 19.6 | 22.3 / 28.3 | 1,242 |
| the same on the cell, as shipped | 56.7 / 74.5 | 56.7 / 74.5 | 434 |
| with the patch | 55.8 / 72.3 | **61.7 / 79.3** | **466** |

It is not shipped. The cell gains a second and loses five. Later texts would also overtake a form on its way to a program, which gets both in order today, and a live form would cost a round trip.

| other shapes, none built | why not |
|---|---|
| One item with a sealed tail, which a member leaves out of a backlog | It spares the round trip. It still needs a manifest and a request for each report, about 110 bytes, and still breaks the order. It changes the envelope, the member and the downloads |
| A branch with all short items first, and the long ones after | No format changes, and the order holds. But the cursor would stand still until the reports came, so a short visit would deliver nothing, and a crash would fetch all text again |
