# N1891: a position left unasked inside markup, email and archives

Status: fixed

**Found by** the tester of field use (a model).

**How it showed.** Seven files arrived with their position and without `--keep-location`: XML with the photo in CDATA or in hexadecimal, HTML and XML in UTF-16, HTML with escaped slashes, HTML with an MP4, and a V7 tar. The manual admitted the same of saved email, xz, bzip2 and zstd.

**Cause.** The check searched only the formats on a list, and took all else for clean.

**Fix.** The list now says only how to open a file. Whatever is no picture and no known container is searched: for files as they are, and for files in base64 or hexadecimal, after the escapes of XML, URLs, JSON and email are undone. That replaced the separate cases for RTF and markup, and covers JSON, CSV and SQL dumps too. Libraries open bzip2, xz and zstd. Every other archive that `file-format` knows, and the output of `age`, armoured PGP and `openssl enc`, counts as unread.

**Rejected.**

- Asking about every unknown binary file. It cannot be told from noise, and a question that is always asked is soon always answered with yes. So a private format that compresses or encrypts its pictures still passes.
- Decoding every long run of base64. A table of 100,000 tokens would use up the budget of parts, and be refused.
- Taking every JPEG's start in an unknown file for a picture. By calculation one random byte in 5 billion looks like one, so about one large file in 200 would be refused. Such a start now counts only with a known first segment, or if its segments can be followed.

**Cost.** Three more libraries, and five more passes over a file that is no picture.

**Tests.** `tests/wrappings.rs` of `swarmpost-pack`: six files in 31 wrappings each, and files that only look like pictures.
