# Compression: each message alone

## Problem
A returning worker's link was full for all of a catch-up, and a 219-byte text cost 489 bytes on it. Only fewer bytes could bring the text sooner.
Most messages are too short to teach a compressor anything, and state shared between messages would let one message's size betray another's.

## Codecs for short text
Packed size over plain, for texts of 40 to 400 bytes from a public corpus (TICO-19, Tatoeba and the African Storybook), 600 in each language.
The dictionaries' material was model-written, once, without opening that corpus's texts, and was not changed after measuring. It has 4 to 9 kB for each language. Its writer knew the corpus's subjects (health, stories, weather and earthquake reports), so other text may do worse.

| | en | fr | es | ar | sw | uk | ht |
|---|---|---|---|---|---|---|---|
| zstd 19, no dictionary | 0.69 | 0.72 | 0.71 | 0.63 | 0.67 | 0.66 | 0.70 |
| the material as a raw dictionary | 0.60 | 0.59 | 0.60 | 0.50 | 0.58 | 0.48 | 0.61 |
| **with entropy tables too** | 0.50 | 0.48 | 0.49 | 0.40 | 0.50 | 0.38 | 0.49 |
| the best of the other languages' dictionaries | 0.63 | 0.62 | 0.61 | 0.64 | 0.63 | 0.66 | 0.62 |
| PPMd, order 5, primed with the material (estimated from `pyppmd`, 150 texts) | 0.40 | 0.36 | 0.39 | 0.29 | 0.38 | 0.27 | 0.38 |

- The guess was that so little material would give about 0.6, and miss. The tables, 140 bytes each, matter as much as the words: a short text cannot afford its own Huffman table.
  They must come from text that is held out of the dictionary, or zstd sees only matches.
- zstd's frame and block headers are 9 bytes that a reader can rebuild, so they do not travel. That is 4 points on these texts.
- PPMd would save 24 bytes more of about 330. The library cannot copy a primed model, so every message would replay the material, at about 1 ms on each side, and resume a range coder in mid-stream. It was not built.

| reports | zstd 19 | with the reports' dictionary | Brotli | PPMd, order 6 |
|---|---|---|---|---|
| 1 to 6 kB | 0.282 | **0.265** | 0.247 | 0.259 |
| 15 to 60 kB | **0.209** | 0.212 | 0.188 | 0.179 |

A second codec would save about 1% of a catch-up, and be one more parser of strangers' bytes.

## Padding
Mean stored bytes, and the entropy of the size, over all seven languages.

| | 40 to 400 bytes | bits | single lines | bits |
|---|---|---|---|---|
| before: uncompressed, steps of 128 | 443 | 1.87 | 306 | 1.19 |
| compressed, steps of 128 | 321 | 1.00 | 269 | 0.48 |
| steps of 64 | 292 | 1.61 | 226 | 1.38 |
| **steps of 64, from 256** | 295 | 1.38 | 264 | 0.54 |
| the same, with no dictionary for the language | 329 | 1.83 | 271 | 0.86 |
| steps of 32, from 256 | 285 | 1.82 | 261 | 0.63 |
| none | 260 | 7.38 | 204 | 6.41 |

Plain steps of 64 show more of a single line than before, so the smallest size stays 256. Steps of 32 pass only with a dictionary. The first version (`e6e7e75`) gave the finer steps to
uncompressed heads too, which then showed a bit more than before; they now keep 128. A script that barely compresses, such as Chinese, was not measured, and may show more.

The envelope lost one byte for a plain text, its absent label. What remains is keys, a signature and a tag ([envelope.md](../device/envelope.md)), and an ID in the page. None can go without a guarantee.

## Head or parts
One plan put a file in the head if it packed to under 2 kB. The plain size decides instead, as before. A head is stored unpacked and outside the disk budget, so it must not unpack to more than a head could hold.
A report of 15 kB that packs to 1.5 kB pays about 200 bytes and a request for that.

## Strangers' bytes
- **Unpacking a file when its last part arrives** would hold the store's lock for a quarter of a second for each megabyte of JPEG. A crash there would repeat at every start.
  So parts stay packed in the store, and whoever reads one unpacks it. The price is that a file which its sender packed wrongly counts as delivered, and fails when it is read.
- **Lepton trusts its header.** It fills a buffer of whatever 32-bit length the header names, and decodes as many overlapping partitions and scans as it lists. Its own limits cover only the picture's sides and the file's size.
  The header is therefore walked first. A child process with resource limits would have served the command, but not the library or a phone.
- It also panics on some headers, so release builds now unwind, and a hook aborts on every panic outside a codec.
- It writes the commit that it was built in into each file. That would have named the sender's build and changed parts' keys, so it is zeroed.
- A message that is cancelled and queued again may have parts in the swarm already. Packing it otherwise would leave a mixture that nobody can open, so it gets the packing that it had.
- 150 s of libFuzzer each found nothing: 844,000 packed inputs, 122,000 pictures and 153,000 envelopes. That is a short search.

## PPMd: kept for files, and taken out again for heads
Once the link is full only fewer bytes shorten a catch-up, so PPMd was built and measured with `ppmd-rust`. The coder of variant I has no carries, so what it has written by the end of
the material never changes. A reader puts that before the message, and no coder has to be resumed. The model still cannot be copied, so each message replays its material.

| 150 texts of 40 to 400 bytes in each of seven languages | packed | stored | to unpack, on a busy core |
|---|---|---|---|
| zstd with its dictionary | 100 | 296 | microseconds |
| PPMd, order 3; 4; 6 | 80; 78; 77 | 279; 277; 277 | 0.8; 0.9; 1.0 ms |
| variant H | the same, within a byte | | |

A millisecond for each text is 2 s of a three-day catch-up, but it would about triple what a waking client costs, and a fortnight's mail on a fast link would wait for the processor.
Yet only the padded size counts, and 22 bytes cross a step of 64 about a third of the time. So PPMd was used only when it saved a step. That kept all of the stored gain for about a third of the work.
Two of the coder's last four bytes are guessed and not sent.

| each alone, by the example `sizes` | before | after | of a three-day catch-up, computed |
|---|---|---|---|
| a text, stored; the bits that its size shows | 295 B; 1.38 | 276 B; 0.86 | 38 kB, or 3.4% of the overview |
| a report of 1 to 6 kB, packed; primed, order 6 | 886 B | 808 B | about 20 kB, or 2% of the overview |
| a report of 15 to 60 kB, packed | 7,902 B | 6,769 B | 112 kB, or 1.3% of everything |

**For heads it lost.** Commit `310ec33` has it. The guess was that a third of a millisecond a text would not show. In paired runs the whole lab took 21% more CPU, and on the cluster every
class of `homecoming-text` was short of cores: `geo` had everything after 33 s at the median, against 26 at 0.2.0 and 25 on the simulated clock. Without it, three runs gave 22 s, and a p99 of 29 to 31 against 43 to 49. Only the thinnest link paid for that: everything on the cell took 81 to 87 s at p99, against 74 to 77. A slow phone would fare as those cores did, for a gain of
under a second. And 0.2.0 could not open a third of all texts. It is worth another try if the library learns to copy a model.

PPMd in parts is limited to 2 MiB, is unpacked only when the file is read, and never holds a text.

Not built:

| | would save | why not |
|---|---|---|
| steps of 64 from 224 | 10 B a text, by an earlier estimate | nodes of 0.2.0 refuse such sizes |
| a dictionary with the preview's fixed header | an estimated 120 B a picture: 1.2% of the overview | at the edge of what is worth a format, and 0.2.0 could then open no photo |
| AV1 previews | 54 kB | a decoder of strangers' pixels, or a container that takes back half of the gain |
| small reports as parts | about 215 kB, or 3.4 s of the overview; 0.7% more on everything | text would overtake them in `fetch`, where programs get them in order today. A live one would cost its reader a round trip, and each a random read on a cold disk |

The last is the largest gain left. It wants another shape: one item whose sealed tail a member leaves out of a backlog's first pass, and sends with it when it is live.
