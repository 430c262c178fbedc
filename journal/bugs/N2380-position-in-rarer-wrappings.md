# N2380: a position still left unasked in rarer wrappings

Status: fixed

**Found by** a tester of [N1891](N1891-position-in-wrappings.md)'s fix (a model), whose list was not kept.

**How it showed.** Of 40 wrappings of one photo, tried anew, 36 passed as clean. Among them were base64 for URLs, base64 twice, base32, base85, lists of numbers, escapes, `xxd`, zlib, Brotli, an installer, a phone's backup and binary PGP.

**Cause.** An unknown file was searched for a list of starts, and was clean if none was there.

**Fix.** The burden is reversed. Every long run of letters is decoded, at each alignment, and so is every compressed stream. What is then left must be plain: four blocks of 512 bytes that are as varied as a JPEG, or as base85, make the file unread. That needs no knowledge of the format. Sound, fonts and bare pixels are exempt. Outlook's attachments, files inserted in Office's, and PDF forms are now judged as files.

**Tried.** On 51,674 files of a Debian system and of Rust libraries, a first limit of 4 kB added 40 questions. They were nearly all for encrypted stores, test vectors, and the source of programs that read pictures. A limit of one block also asked about 66 certificates. That sample missed what made-up office files then showed: the first version asked about MP3, signed email, and some lists of IDs and keys.

**What no check can do.** A file that is random from its first bytes cannot be told from a key or from test data, which programs send today. It passes, unless it is Deflate, Brotli or one of a few formats with a short header. So does a picture of under 2 kB in a private encoding.

**Cost.** Databases and programs' own formats with compressed parts now need `--keep-location`. Brotli's decoder was already there, for PDF.

**Tests.** `tests/wrappings.rs` of `swarmpost-pack`.
