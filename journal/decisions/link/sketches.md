# Sketches: every photo legible before any is finished

## Problem
Photos are 70% of a three-day catch-up's bytes, and came one by one. The last showed only its preview, of about 120 pixels, until second 127 on `geo`.
The aim was all of them at 640 pixels by 80 s, for 5% more in all. That allows a first layer of 18 kB, and 3 kB more for each photo.

## Options
Means over the corpus's ten photographs at 1,280 pixels, in kB after Lepton. Scores are SSIMULACRA2, the first layer's against the original at 640 pixels.
These were scripts around the product's two libraries, and only the last row was built.

| | first | in all | first's score | final score | 0.4.0 opens it |
|---|---|---|---|---|---|
| one layer, as before | | 45.7 | | 61.1 | yes |
| a progressive JPEG, without Lepton, which would undo its order | not cut | 58.0 | | the same tables | yes |
| scans, each by Lepton: the lowest 4 by 4 coefficients | 40.9 | 50.5 | 80 | 61.1 | no |
| the lowest 6 | 31.0 | 53.0 | 67 | 61.1 | no |
| the 4 by 4, less their last bit | 22.4 | 57.2 | 67 | 61.1 | no |
| two layers: 640 pixels at quality 44, and a JPEG of the difference | 15.9 | 55.4 | 61 | 61.3 | no |
| the same at quality 30 | 11.7 | 54.2 | 52 | 61.2 | no |
| **a copy at 640 pixels and quality 17, and the photo as before** | 7.3 | 53.0 | 33 | the same bytes | yes |

Two guesses were wrong. Scans were expected to be free and small, but at these rates nearly all bytes are in the low frequencies, and Lepton loses its context when they are split.
A difference was expected to cost 5%, and cost 20. So 21 knobs of the two layers (tables, trellis, a filter on each side) were searched with CMA-ES, on crops of the corpus.
The twelve others are the nature photographs in Debian's `mate-backgrounds`, which nothing was tuned to. They are smoother than the corpus.

| kB; score; PSNR | the corpus | twelve others |
|---|---|---|
| one layer, at quality 44 | 49.2; 63.1; 32.9 | 27.4; 70.7; 38.9 |
| progressive | 62.1 | 38.0 |
| two layers, tuned; the first has 12.7 and 9.0 kB | 54.8; 61.9; 33.3 | 27.6; 70.0; 38.6 |
| one layer and a copy | 56.5; 63.1; 32.9 | 32.8; 70.7; 38.9 |
| JPEG 2000, whose layers are free | 49.2; 48.5; 33.9 | 27.3; 75.0; 41.1 |
| one layer, tuned likewise | 44.4; 61.7; 32.5 | 25.8; 71.3; 38.5 |

At an equal score, two layers cost about what a copy does on the corpus, and far less on smooth pictures. Their first picture is better too. But a saved file would have to be encoded once more,
an `--id` would stand for other bytes, originals would gain nothing, and 0.4.0 would leave each photo in the swarm until it was upgraded, or the photo expired. So the copy won.
Tuning one layer would win back about 6% by the score, and nothing by PSNR. That is not clearly as good, and was left.

A coder that sent the JPEG's own coefficients by bit planes should cost nothing at all. No library was found for that, and the project writes no codec.

## The copy's quality
| kB; score | by a model's eye, on two photographs and a drawn page |
|---|---|
| 3.4; -5 | signs cannot be read |
| 5.1; 17 | signs can, and 12-point print hardly |
| **7.2; 34** | 12-point print is plain, and skies have bands |
| 9.9; 46 | 10-point print too |

Those had tuned tables, which beat the photos' own by one point, and were not kept. WebP needs 9.5 kB for that score, and AVIF 7.0.

## Where it travels
- **A part of its own** would show a swarm a second size, and 0.4.0 refuses a head whose parts do not match.
- **Inside the Lepton file,** after its header's zlib stream, it is passed over by 0.4.0's decoder. The price is that every reader fetches it, even on a fast link.
- A reader asks for the first fifth of the stored size, not for the sketch's length. What it gets beyond the sketch is the start of the photo, so nothing comes twice.
- A part's tag comes at its end, so the signed head has the sketch's hash. After the preview's last byte, that needed no new field and no migration.

## Each change alone
`swarmpost-lab rehearse` of `homecoming-real`, seeds 0 to 3, 100 workers a class, with its faults. Median / p99, in seconds.

| | `geo`: overview | legible | everything | `edge`: overview | legible | everything |
|---|---|---|---|---|---|---|
| `4d6e57db` | 23.0 / 29.3 | as everything | 120 / 127 | 19.6 / 31.6 | as everything | 78 / 106 |
| sketches, at the backlog's priority | 24.0 / **46.3** | 54 / 63 | 133 / 142 | 20.0 / 32.8 | 39 / 52 | 87 / 122 |
| and at one of their own; smaller previews | 22.2 / 30.4 | 53 / 59 | 133 / 142 | 19.2 / 30.1 | 40 / 50 | 87 / 122 |

A guard serves the oldest stream of a priority first, so a slice of the backlog that was asked for again could wait behind all the sketches.
Everything pays 11 to 16%, not 5: the median worker on `geo` gets 8.23 MB in place of 7.35. Senders upload, and swarms store, 16% more for each photo.
These seeds' mailboxes are smaller than those that gave the targets, where `geo` took 143 s. Those would now take about 159, against 150.

One run on real processes agrees. It had 24 nodes, 8 workers a class, hop failures alone and a very busy machine, and broke no promise. The median and the worst worker were legible after 57 and 59 s on `geo`,
and 47 and 50 on `edge`. Everything took 137 and 148 s, and 111 and 142.

## Fewer bytes in the overview
One per cent is 12 kB: 6 bytes of a text, 43 of a small report, or 105 of a preview.

| | saves | kept |
|---|---|---|
| previews with one step for all detail, and no JFIF header | 115 B of 848 at the same size, score and PSNR; 138 B on the others. A sketch's hash takes 20 back | yes |
| previews by Lepton | nothing: 884 B | no |
| zstd with deeper searches, other match lengths, or the best of six settings | 0.4 B a text, and 2 a report | no |
| choosing the dictionary by the whole report | nothing | no |

The rest needs a format that 0.4.0 cannot open, finer padding, or [small reports out of order](compression.md).
