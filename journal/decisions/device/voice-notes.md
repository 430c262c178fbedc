# Voice notes

**Problem.** A worker who cannot read had no way to use the app, and a browser's recording was refused as a video that might hold a location.

## Recording

These are 15 s of synthetic speech from Chromium 156's recorder, asked for 8 kbit/s, in one run each.

| | Bytes | After zstd | Packets |
|---|---:|---:|---|
| WebM, constant rate | 16,796 | 15,370 | all 60 bytes |
| WebM, variable rate | 15,429 | 15,025 | vary |
| MP4, constant rate | 17,741 | 14,952 | all 60 bytes |

A variable rate saves 8%, and makes the size depend on what is said. The rate is constant. At 8 kbit/s, 30 s would be 33.6 kB, just over one part and so padded to 41 kB. At 7.5 kbit/s they fit one part.

Firefox ignores the request for a constant rate, and makes packets of 20 ms. From its fake microphone, 30 s took 42 kB as WebM and 30 kB as Ogg, so Ogg is asked for first. Chromium cannot record Ogg.

## Marking and padding

| Option | Why or why not |
|---|---|
| A new kind of letter, with padding in the manifest | It changes the wire, the store and backups. Sealing parts again after a loss would have to reproduce it |
| **An ordinary file with a fixed name, padded inside its own container** | Chosen. Second devices, backups, timers, withdrawals and resends need no new code |

The filling is a Void element in WebM, a `free` box in MP4, and zeros after Ogg. Compression would take it off again, so a note is never compressed. That costs 9% on the speech above. It also means that the web app needs none of its 1.1 MB of codecs for a note.

Steps are 8,188 bytes, a quarter of a part. They add 4 kB to a note on average, and hide its length to about 8 s. Sizes that double would add about 40%, on links that are paid by the byte. The regular size does show that a file is probably a voice note.

## Fetching

Notes have a priority of their own, before the sketches. Sorting them first within the sketches' priority was not enough: behind 12 photos on the simulated `edge` link, 10 sketches still came before the second note, probably since they had been asked for before its head arrived. The price is that a read guard sees which requests are for voice.

Low-data mode would have held back a spoken order, so it lets urgent notes through from accepted conversations. All others wait for a press, since a talkative group could spend 4 MB an hour.

A receipt for an order leaves when its words arrive, as before. So "have it" does not cover the recording.

## What went wrong

- The formats were first told apart by regular expressions. That put the regex library into the web app's core, and the first load went from 1.91 to 2.05 MB. Byte searches took their place.
- A reminder, and the repeat of an order after a loss, copied only the order's text. Both now go through one function, which carries the recording or refuses.
- A message is drawn anew whenever its state changes, which would stop its player. There is one player, which moves into the new drawing.
