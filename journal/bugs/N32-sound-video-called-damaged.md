# N32: a sound MOV with µ-law or ADPCM sound was called damaged

Status: fixed

**Found by** the tester who reviewed the last release's changes (a model).

**How it showed.** `--photo` and `--remove-location` refused a MOV as simple cameras record it, as "damaged or cut short".

**Cause.** Older QuickTime gives sound's samples a size of 1, and leaves the true size to their description. Only uncompressed sound in the first form of that description was understood.
µ-law says that it has 16 bits and stores 8, so its data seemed to run past the file's end. ADPCM uses the second form.

**Fix.** `packet` in `metadata/samples.rs` gives the bytes and samples of a packet for all three forms, and for the old codecs whose sizes are fixed. It costs nothing.

**Test.** `a_video_keeps_sound_that_is_counted_in_packets` failed before the fix, and `regressions/review/sound_video_called_damaged` is right. For nine sound codecs, in mono and stereo, FFmpeg gives the same
checksums before and after the removal. MACE and GSM were not tried.
