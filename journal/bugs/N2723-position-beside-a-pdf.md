# N2723: a photo's position left unasked beside a PDF, after a zip, or as a cover

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** `--file` sent a saved email whose first part was a PDF, a PDF with a `data:` link or an attached email, a zip with a picture after it, and an MP4 with a PNG for its cover.

**Cause.** A file that was known as a PDF, zip or MP4 was searched only where that format keeps pictures.

**Fix.** What lies before or after a PDF, or after a zip, is judged as a file. A PDF's own records and plain streams are searched for pictures, as they are or spelt out. An MP4's covers are judged as pictures.

**Cost.** More passes over a PDF. Inside one, only base64 that starts as a known file does, or is an email's part, is read, since signatures and fonts are long runs too. A cover in a format that is not read, such as BMP, now needs `--keep-location`.

**Test.** `a_picture_is_found_beside_a_pdf_…` in `swarmpost-pack`.
