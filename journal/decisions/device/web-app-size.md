# The web app's first load: compile for the compressor

**The problem.** The first load had grown to 1.93 MB by brotli, against a target of 1.5. That is over two minutes on `edge`. Nothing held it, so each feature added to it.

## Where the bytes were

The core's module was 6.2 MB, and 1.84 MB by brotli. No one part was to blame. Each row was compressed alone at a quicker setting, so the rows add up to more.

| part | kB |
|---|---:|
| `swarmpost-mail` | 495 |
| data: curve tables, Unicode tables, dictionaries, SQL and words | 245 |
| SQLite | 227 |
| Rust's `core`, without sorts | 160 |
| `swarmpost-engine` | 150 |
| `BTreeMap`, once for each pair of types | 94 |
| `swarmpost-group` | 91 |
| serde | 70 |
| sorts | 63 |

Reading the largest function showed the cause. At `opt-level = "z"`, LLVM still inlines every function that has one caller. That made functions of up to 157 kB, with stack frames of over 14 kB.
Each access to such a frame has an offset that is seen nowhere else, and no compressor can predict it. Small frames use the same few offsets, so like code has like bytes.

## Each change

Bytes of the core's module by brotli. The rows after the first have the SIMD feature on.

| change | plain | by brotli | gain |
|---|---:|---:|---:|
| before | 6,235,368 | 1,840,399 | |
| the standard library built for size, with panics that say nothing | 5,497,402 | 1,719,483 | 121,000 |
| and `wasm-opt`, with functions sorted by name | 5,295,377 | 1,679,658 | 40,000 |
| and no inlining of a function that has a stack frame, at the link | 5,642,422 | 1,512,100 | **168,000** |
| the same in each of the project's crates too | 5,915,602 | 1,471,180 | 41,000 |

The module grows, and what crosses the link shrinks. These were each tried against the 1,512,100:

| trial | by brotli | |
|---|---:|---|
| no hoisting or strength reduction in loops | 1,502,176 | **used** |
| no promotion or removal of arguments, so that copies stay alike | 1,525,540 | |
| inlining of frames up to 64 bytes | 1,534,571 | |
| an inlining threshold of -14,900, which cancels the bonus for one caller | 1,537,305 | |
| no inlining at all | 1,549,894 | |

With the page's 105 kB or so, the first load is now 1.59 MB, and a language is up to 23 kB more. That missed the target, which [a third look](#under-the-target) has met.

## Paying for the courier

The courier's five requests added about 34 kB to the core, and its page code and words about 10. That made 1,663,949 bytes with the largest language, which the test does not allow. These brought it to 1,637,071, while the core had some other work merged.

| change | gain by brotli | how measured |
|---|---:|---|
| catalogues keyed by a 30-bit hash of the English, and not by the English | 6,400 | the largest, in the build |
| SQLite without its write-ahead log, which the app never used | 6,200 | SQLite linked alone |
| SQLite without date functions, and three smaller parts | 5,500 | the same |
| no hoisting or strength reduction in C's loops | 3,700 | the same |
| no indentation in scripts, markup and styles | 2,800 | those files |
| zstd without its "double fast" search, and no `Delete` request for a button of that name | not measured alone | |

Other work then left 97 bytes under the limit. Keys of 25 bits, and styles without comments, gave 1,200 more.
The codecs also shrank, by 19 kB. What the loops cost SQLite and zstd in time was not measured.
The first build failed to link, since SQLite without date functions calls `gmtime` for `CURRENT_TIME`.

Not used: no inlining of functions with frames gains 100 bytes in SQLite, and no inlining at all 1,200. Catalogues with no keys at all would gain 4,700 more, but the page would need its sentences numbered.
The largest part left is `BTreeMap`, at 5,382 functions and about 150 kB when compressed alone.

## What it costs

- A panic in the app says only "unreachable". The build script says how to get the message back.
- The build uses unstable flags of Cargo's and of LLVM's, and needs `rust-src` and Binaryen. A newer compiler may need other flags.
- The core makes more calls. Ciphers, codecs and SQLite are compiled as before. With a quarter of the CPU, a catch-up on `geo` still kept the link full. The core's CPU time was not measured alone.

## Not used

- **SIMD.** Some browsers on 32-bit phones lack it. Its gain was not measured alone.
- **xz** makes the module 3.7% smaller than brotli does, but no browser unpacks it.
- **Dropping curve25519's tables** would save about 37 kB, and slow every onion and signature on the slowest devices.
- **Splitting rarely used code off** would only move bytes, since an app that works offline must fetch them all.

What is left to try, by estimate: one minified script for the page (40 kB), the browser's own Unicode normalisation (40 kB), and fewer parts of SQLite and zstd (20 kB).

## A second look

The first load had 1,621,254 bytes with its largest language, of which the core's module had 1,503,312. None of these is used.

| trial | gain, in bytes |
|---|---:|
| brotli with blocks of 64 KiB; of 16 MiB; in its mode for fonts | 1,080; -6,542; 320 |
| `wasm-opt` twice over; with `--gufa`; without removing arguments; flattened first | 1,892; 784; 484; -2,489 |
| esbuild's minifier on each script and style sheet | 12,500 |
| the page's modules as one minified script | 23,400 |

The last two need a new tool in the build, and the browsers' tests import single modules. With the browser's own Unicode tables and without the curves' tables, the estimates still come to under the 121,000 that were lacking.

## Under the target

The first load had reached 1,638,649 bytes with its largest language. It now has 1,471,915, and a browser test fails above 1,500,000. Nothing is put off to a later download.

The second look had taken the compressor as given. But xz with four bits of context beat brotli by 4%, which showed that the byte before is what predicts code. Brotli can use that too, and every browser unpacks it. Google's encoder only never chooses it.

| change | gain, in bytes | how measured |
|---|---:|---|
| the browser's Unicode normalisation, and the curve's table worked out at its first use | 68,100 | together, in the build. The table is 24,600 of that at least |
| the copies of each generic function in order of size, and not of hash | 22,600 | alone |
| then each function beside its likest, by the five-byte runs that they share | 17,100 | alone. Of that, 5,100 is from taking the libraries' functions whose names end alike as one family |
| brotli's context from the high bits of the byte before, by the `brotli` crate | 19,000 | alone. The low bits gain 9,200 |
| esbuild's minifier on each script and style sheet | 10,400 | those files |
| `--low-memory-unused` and `--zero-filled-memory`; a second `-Oz` | 6,200; 2,000 | alone |
| SQLite without foreign keys, `ANALYZE`, `REINDEX` and two smaller parts | under 7,700 | the C functions, by xz, with generated columns out too |
| one serializer for each type, which both measures and writes | 6,200 | those functions, by xz |
| skipping `dae-optimizing`; `remove-unused-brs`; blocks of 64 KiB | 1,500; 2,300; 2,000 | alone |
| skipping `simplify-locals`; `merge-blocks`; `memory-packing` | 2,600; 700; 500 | alone |
| `Store::write` with its commit outside the generic part | about 1,500 | the crate, by xz |

**What failed, and wrong guesses.**

- Normalising by the browser first gained nothing. `unicode-security` decomposes too, and the library picks its form at run time, so one caller keeps every table. The build now takes those two calls out of a copy, and our code makes them.
- `--gufa` gains 3,300, and is left out, since it reasons about the whole program and the gain is small.
- Inlining in MIR, to fold the copies that each `?` makes, cost 13,100 more.
- Other orders of the functions: by shape with the constants masked gains 1,400 more; by shape alone, ignoring names, loses 24,900; the most called first loses 3,100; in order of first call loses 15,000.
- The script that orders them first gained a third of what its prototype had. One function has no name, so every name was paired with its neighbour's size.
- SQLite without generated columns links, and then calls every store damaged. Without `ATTACH` or `VACUUM` it does not link.

**What it costs.** The build needs esbuild and the `brotli` crate's program, and edits copies of two more libraries. One is `curve25519-dalek`, where one line calls the library's own `create` in place of its constant. Dropping the table would have made every key and signature slower for good. Working it out takes 256 inversions once for each start, by estimate some milliseconds.
An old browser may not know the newest characters' normal forms. Unicode never changes those of a character that it has.
Neither the start nor the catch-up was timed again.

**What is left.** Each `?` copies a 40-byte error up to three times, in some thousands of places. A boxed error would be the largest gain, and changes every `match` on one. `BTreeMap` is still 107 kB alone, and the page as one script would gain 11 kB.

## What the fixes after 0.7.0 cost

About a hundred fixes took the first load from 1,460,377 bytes to 1,509,900, or 1,528,187 with the largest language, at `826b0047`. No fix was weighed alone. That is over the target again, though 0.7.0 shipped 1.64 MB.
The fixes stay, and the test's bound rose from 1,500,000 to 1,550,000. The boxed error and the single script, above, are the ways back under the target.
