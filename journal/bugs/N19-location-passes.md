# N19: `--file` sent a location in formats and fields that it did not read

Status: fixed

**Found by** the tester of the device (a model). The frames of a Motion JPEG were seen by hand, and makers' notes (K39) were a caveat in the manual.

**How it showed.** Raw files of Fujifilm, Olympus and Panasonic, a TIFF with a city in its IPTC, and an Ogg video went with exit 0, and ExifTool read the place at the
recipient. `--remove-location` left the Exif data in every frame of a Motion JPEG.

**Cause.** The rule "clean only if all of it was read" held inside the formats that are walked, and stopped at three borders.
1. A file that `infer` did not call a picture was clean, and `infer` knows few formats.
2. In Exif data only the GPS fields counted. IPTC, a maker's note and unknown fields were passed over.
3. A video's samples were taken for pixels, though a frame can be a whole JPEG.

**Fix.**
1. `formats.rs` asks `file-format`, which knows about 90 kinds of picture and video, and adds eight signatures. A file of no known format is not clean if it has Exif, XMP or IPTC in it.
2. `in_field` has an allow-list. A field that is neither known, text, zeros nor a number or two is `Unknown`.
3. `frames.rs` walks JPEG and PNG frames, and overwrites a JPEG's segments in place.

Under all three lies a net: if the first bytes of Exif, XMP, IPTC or a camcorder's `MDPM` lie anywhere outside the pieces that a walk found, the walk counts as incomplete.
The file is then neither called clean nor called cleaned.

**Cost.** Most cameras and phones write a maker's note, so their originals now need `--keep-location` or `--remove-location` even with GPS off. Panasonic and Nikon keep place
names there, and no reader knows every maker's layout. Each file is searched six more times with `memmem`.

**Tests.** Five in `swarmpost-pack/tests/locations.rs`, from `a_picture_or_video_of_any_other_format_is_not_clean` on, failed before the fix. `regressions/device/location_passes` is right.
FFmpeg gives the same checksum for every frame of 23 videos before and after the removal.

**What was nearly wrong.** `file-format` knows MPEG-TS by two letters `G`, and an SGI movie by `MOVI`. A Spanish table that starts with `MOVIMIENTO` would have been refused as a video.
So a file with no zero byte is text, and a transport stream must show eight packets. No real camera's raw file was at hand: the samples have only their headers.
