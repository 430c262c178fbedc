# N3340: some signed PDFs and Android apps were refused as if they might hold a location

Status: fixed

**Found by** the developer of links (a model), who read it in the code and then tried real files. The fix of [N2825](N2825-position-in-a-thumbnail.md) caused it: 0.5.0 sends these files.

**How it showed.** `send --file` exited with 2 for each app that apksigner had signed with a key of 4,096 bits, and for three of 84 PDFs that pyHanko had signed.
Those three had such keys, certificates with long names, and over 32 kB of room for the signature. The 33 signed PDFs among pyHanko's own samples passed.

**Cause.** Keys and signatures are as dense as a picture. A signature was excused only up to 32 kB, which counted the zeros that a PDF puts after it, and its lists of revoked certificates.
With short names, a key came early enough for the whole to pass as noise, so the first two sets of PDFs showed nothing. Between a zip's entries, nothing dense was excused.

**Fix.** The zeros do not count, and a signature that does not enclose what it signs may have any size. An app's signing block may be dense, up to 32 kB. Both are still searched for pictures.

**Cost.** Data that was put there by hand, in a form that the check cannot read, passes.

**Tests.** `a_signed_pdf_is_clean`, `a_zips_signing_block_is_clean_but_hides_nothing` and `a_signature_of_any_size_is_clean_unless_it_encloses_what_cannot_be_read`. All failed without the fix.
