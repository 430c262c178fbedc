# N32: a picture could abort its sender, or take a gigabyte or minutes

Status: fixed

**Found by** the tester who reviewed the last release's changes (a model). A fourth cause in the same report has [its own entry](N32-sound-video-called-damaged.md).

| how it showed | cause | fix |
|---|---|---|
| A 9 kB WebP with one damaged length aborted `send` on a machine with 2 GB | `image` does not pass its limit to the WebP decoder, which sets aside the length that the Exif chunk claims. A failed allocation cannot be caught | The decoder is first asked for its metadata directly, with the file's length as its limit |
| A screenshot of 1,080 by 30,000 took 945 MiB, against a promised 512 | Only decoding was counted. `resize` keeps 16 bytes a pixel, and a long picture is hardly shrunk before it | `scaling_bytes` adds up each later step before anything is decoded. A picture that is too long only loses its metadata |
| A 1 MB TIFF or HEIC whose fields all point at the same bytes took 970 MiB, or over 20 s | Each field was copied and searched by itself | A walk may look at three times the file, and note a bounded number of pieces. Exif data is read only if its fields fit in it |

**Cost.** Screenshots longer than about 1,080 by 13,000 are no longer scaled. A TIFF with over 4 MiB of fields counts as one that may hold a location.

**Test.** `swarmpost-pack/tests/costs.rs` reads the process's own peak memory, and failed before the fix. The three scripts in `regressions/review/` are right: the long screenshot takes 137 MiB, and the
crafted files 24 MiB and 0.1 s.

**Guessed wrong.** The report proposed asking `kamadak-exif` for single fields. Its parser is itself quadratic, since lists of fields may overlap at different offsets, so the
bound has to come before it is called. The report also proposed decoding a WebP only if our own walk finds its chunks whole. The decoder looks inside an animation's first frame too, which that walk does not.
