# N4039, N4040: the check for locations reserved a gigabyte, and refused ordinary files

Status: fixed

**Found by** testers (models).

| File | Cause | Fix |
|---|---|---|
| 3 kB that start like Brotli with a window of 1 GiB | The decoder reserves what the header asks for | The header is read with a window of at most 64 MiB |
| `zstd --long=31` | The library refuses a window over 128 MiB | The header is read with that window |
| gzip, bzip2, xz or zstd, and then zeros | The decoder took the zeros for a damaged stream | Streams are read one by one until only zeros are left |
| An empty zip or bzip2 | They start with other marks | Those marks are known |
| A WebM recording | All Matroska counted as video | One with only sound tracks, and no tag that names a place, is treated as other sound is |

A shorter window decodes the same bytes until it is full. Refusing such Brotli instead would have been less safe: what cannot be decoded and looks like noise passes, so a located picture could have gone inside it.

The refusal of a video whose metadata cannot be removed no longer advises `--photo`, which would fail too.

**Tests.** `reserves.rs`, `voice.rs` and `archives_that_are_empty_or_end_in_zeros_are_read`, in `swarmpost-pack`.
