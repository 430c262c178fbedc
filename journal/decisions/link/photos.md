# Photos: fewer pixels, a better encoder, and a preview

## Problem
Photos were 4.5% of messages and 82% of the bytes. A phone's picture went as it was, with its position inside, and nothing of it showed until the last part was in.

## The default
Ten photographs of 1,600 pixels and a mean of 165 kB, from CLIC 2025 and `ianare/exif-samples`, and a drawn page with 8, 10 and 12-point print, blur and noise.
Sizes are kB after `mozjpeg-rs` with trellis quantisation and then Lepton. The judgments are a model's, from crops side by side.

| long side, quality | photographs: mean, most | the page | how it looks |
|---|---|---|---|
| 1,024, 40 | 28, 45 | 71 | 8-point digits blur into each other; textures go |
| 1,024, 60 | 40, 64 | 98 | small print is soft |
| 1,024, 70 | 49, 78 | 116 | not looked at |
| **1,280, 45** | 44, 72 | 110 | 8-point print is plain; little blocking |
| 1,600, 30 | 46, 74 | 116 | the sharpest print; blotches on smooth surfaces |
| 1,600, 45 | 66, 104 | 152 | not looked at |
| 1,024, WebP at 55, without Lepton | 46, 85 | 125 | not looked at |

The expectation was that 65 kB would buy only 1,024 pixels. The better encoder buys 1,280. Quality falls from 55 to 45 and 35 until the picture fits, but the size never does:
a page of print is among the largest pictures, and the one that needs its pixels most. So such a page misses 65 kB.

JPEG won over WebP because any program opens what arrives, both libraries are Rust and build for a browser, and originals need Lepton anyway. Lepton takes a JPEG to about 0.76.

## Previews
Bytes for the same photographs.

| | least, most | how it looks |
|---|---|---|
| JPEG, 96 pixels, quality 15 | 381, 610 | not looked at |
| JPEG, 96 pixels, quality 40 | 521, 1,035 | the subject is plain |
| JPEG, 128 pixels, quality 25 | 533, 1,138 | plainer, and blockier |
| WebP, 96 pixels, quality 30 | 242, 966 | as JPEG at 40, and smoother |

WebP would save about 250 bytes a picture, which is half a second of a three-day overview on `geo`, and needs a C library that does not build for a browser.
The preview is a JPEG at quality 30, of the largest of 160, 128, 112 and 96 pixels that fits 1,100 bytes. The recipient never decodes it, and only checks its header before a browser does.

## What was nearly missed
- The decoder fills a JPEG that is cut short with grey, and reports nothing. Such a file is refused first.
- A phone with no fix still writes position tags, with zeros. Those are not a location.
- A transparent screenshot would have turned black, so it is laid on white.

## The whole catch-up
One run each at `e6e7e75`, on a very busy machine: 24 nodes, and 8 returning workers on each link with 2,500 (`geo`) and 400 (`edge`) messages of the corpus waiting.
A node is killed every 20 s, and two guards lose power 10 s into the catch-up. Each cell is the median and the worst worker. No promise was broken.

| | newest 50, s | overview, s | everything, times the floor |
|---|---|---|---|
| `geo`, photos scaled | 2.9, 4.2 | 26, 38 | 0.36, 0.38 |
| `geo`, every byte kept | 2.8, 3.5 | 24, 31 | 0.76, 0.79 |
| `edge`, photos scaled | 6.9, 9.9 | 21, 34 | 0.40, 0.44 |
| `edge`, every byte kept | 7.2, 20 | 24, 32 | 0.81, 0.91 |

The worst overview on `geo` missed 30 s both times. By the stored sizes its heads come to about 1.2 MB, or 20 s of the link; where the rest went was not traced.

## Better tables, before a new codec
AVIF saves 11 to 18% at the same SSIMULACRA2 score, but only with libaom, which needs CMake and an assembler, and every reader would have to turn it back into a JPEG. In Rust, `ravif` was
no better than JPEG with Lepton. So the JPEG's own knobs were tried first. Sizes are after Lepton, over today's, with each of ten photographs matched to its own score. The method gives 1.008 for no change.

| | size | PSNR, from 33.0 dB |
|---|---|---|
| the standard's tables; Ahumada's; Peterson's | 1.13; 1.25; 1.11 | |
| no trellis; colour at every pixel | 1.08; 1.15 | |
| a stronger or weaker trellis, or none on the means | 1.00 to 1.02 | |
| Klein's table | 0.938 | 32.5 |
| and flatter; steeper | 0.944; 0.926 | 32.8; 32.1 |
| and finer colour | 0.927 | 32.5 |
| and a finer step for each block's mean | 0.902 | 32.2 |
| today's table, with only that finer mean | 0.918 | 32.5 |
| **Klein's, a little flatter, with finer colour and means** | **0.900** | 32.4 |

Most of the gain is the mean's step: the score, like the eye, minds blocks in a sky, and Lepton predicts means well. PSNR falls, since the bytes come from fine texture.

The first steps, 43, 35 and 28, saved 10.6% on those ten at a better score. But six photographs that the tables were not chosen on lost 0.4 points, and a drawn page of print lost 8, with visibly
more ringing. So the steps were raised, and the last, which is what print comes to, stays as it was.

| mean score; kB | before | after |
|---|---|---|
| the ten | 59.5; 48.6 | 61.1; 45.7 |
| the six others | 61.5; 20.3 | 61.6; 19.1 |
| the page | 59.9; 104 | the same |

That is 6% for no new format, or about 350 kB of a three-day catch-up. Single photographs move by -2 to +3.6 points. The judgments by eye are a model's, from crops side by side.
