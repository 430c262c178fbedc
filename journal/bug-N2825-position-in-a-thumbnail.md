# N2825: a position left in a thumbnail or an MP4's artwork

Status: partly fixed

**Found by** the tester of the later fixes to workers' programs (a model), with files that exiftool wrote.

**Cause.** Only an MP4's `covr` was opened as a picture. XMP's thumbnail passed because its base64 comes in lines of 60 characters, and only 64 in a row were doubted.

**Fix.** Every piece of Exif data or text is searched for the start of a picture. Base64 counts across a line's end.

**Cost.** A file needs `--keep-location` if a piece has over eight such starts, or its XMP has a thumbnail, even a clean one. The finder's control sent the latter, and no longer does.

**What is left.** Hand-made files passed once each, and have no test: a picture in a PDF's literal string, bare base64 or gzip between two PDFs, base64 of zlib in a PDF's stream, and a picture before a false end of a zip.

**Test.** `regressions/device/position_passes_in_a_thumbnail`.
