# N3381: a photo's position passed the check inside a signed archive

Status: fixed

**Found by** the tester of the fix of [N3340](N3340-signed-files-are-refused.md) (a model), on real processes. It is older than that fix.

**How it showed.** A `.tar.gz` with a located photo was signed by `openssl cms -sign -nodetach -stream`. `send --file` exited with 0, at 12 kB and at 340 kB. An `.lzma` passed in any `.p7m`.

**Cause.** That form cuts its content into pieces, each with a header, so nothing could be unpacked. The dense rest then passed as a small signature, or as noise, since the first header is so short.
N3340's test hid that, by putting 300 letters after the header.

**Fix.** The pieces are joined, and judged as a file. If they are damaged, the check asks. Its encrypted and compressed forms have as short a header, and no longer pass for noise.

**Cost.** A file that is encrypted for a certificate needs `--keep-location`, as one that PGP has encrypted does.

**Tests.** `what_a_signature_encloses_is_judged_as_it_is_by_itself` and `a_file_that_is_encrypted_for_a_certificate_is_not_taken_for_noise`. Both failed without the fix.
The tester's script now passes. Of 31 files that openssl wrote, the 16 with a position were refused and the rest went, as did all of N3340's.
