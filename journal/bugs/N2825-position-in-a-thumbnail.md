# N2825: a position left in a thumbnail, an MP4's artwork, or a hand-made PDF or zip

Status: fixed

**Found by** the tester of the later fixes to workers' programs (a model), with files that exiftool wrote, and others made by hand.

**Cause.** Only an MP4's `covr` was opened as a picture. XMP's thumbnail passed because its base64 comes in lines of 60 characters, and only 64 in a row were doubted.
PDFs and zips were searched less than a file of unknown format. In a PDF, nothing undid a string's escapes, unpacked data that named no filter, or read base64 with an unknown start. In a zip, nothing read between the entries, or before the last mark of an end.

**Fix.** Every piece of Exif data or text is searched for the start of a picture. Base64 counts across a line's end.
A PDF's objects and streams, and all of a zip that is in no entry, get the search that unknown files get. So do each long string, what follows the end of a stream's Deflate, and what lies between two PDFs. Dense data outside streams, strings and entries is not clean.

**Rejected.** Doubting dense streams too: fonts, colour profiles and pixels are dense by nature.

**Cost.** A file needs `--keep-location` if a piece has over eight such starts, or its XMP has a thumbnail, even a clean one. The finder's control sent the latter, and no longer does.

Of 492 real PDFs, zips and office files, 463 passed before the second fix, and 462 after it. They were the manuals of LaTeX, R and ReportLab, the samples of pypdf, pyHanko and python-docx, and a Debian system's own. The two that are newly refused are wheels of pip, which hold an entry that their list leaves out. One PDF newly passes.

**Tests.** `regressions/device/position_passes_in_a_thumbnail`. In `swarmpost-pack`, `nothing_in_a_hand_made_pdf_or_zip_goes_unread`, whose 14 files all passed for clean without the fix, and `dense_data_between_a_pdfs_objects_is_not_clean`.
