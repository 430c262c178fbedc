# A photo's position inside a document or an archive

## Problem
The check for a location looked only at the file itself. A photo in a report left with its position, unasked. One tagged JPEG was put into documents by LibreOffice (twelve formats), Chromium,
ReportLab, img2pdf, qpdf, python-docx, python-pptx and XlsxWriter. Only LibreOffice's PDF dropped the position.

## Options
| | outcome |
|---|---|
| Ask about every document | Not built. Reports are most of what is sent, so the answer would become a habit |
| Search the raw bytes for Exif | Misses every deflated part, ReportLab's ASCII85 and RTF. Kept as a last step, for photos left in free space |
| Load a PDF through its index, with `lopdf` | Rejected on reading its source. The limit is for each stream and not for the file, every object is kept, and pictures that an edit replaced are not listed |
| `hayro-syntax` | No limit on unpacking was found in it |
| **Unpack each part, and judge it as a file by itself** | Chosen, with `zip`, `cfb`, `tar` and `flate2`. A PDF's streams are taken in the order in which they lie; `lopdf` parses each dictionary, and undoes filters |
| Remove the position inside the document | Not built. It breaks signatures and offsets, and a copy may stay in an old revision. `--remove-location` refuses |

In old office files, pictures are found by how they start, and not by following three formats' records. Only a workbook's records are joined first, since they cut a picture every 8 kB.
One budget of 256 MiB serves all depths, and also pays for each part, each repeated search and a PNG's compressed text. Whatever is not read is `Unknown`, and is asked about.

## Numbers
Development build, one run each, on a loaded machine.

| files | result |
|---|---|
| 139 office files from the tests of python-docx, python-pptx, xlrd and olefile | 25 were asked about at first, and none now |
| 136 templates, manuals and archives from Debian, Python and Rust packages | 9 are asked about. Seven hold a picture that is asked about by itself too; two archives of icons were not looked into |
| 15 crafted files: bombs, deep and wide dictionaries, repeated headers | at most 4.5 s, and 509 MiB |
| 18,000 copies of nine tagged samples, with one to four bytes changed | no panic |

## Wrong guesses
- All 25 false alarms were thumbnails from Office for the Mac, which pads them with up to three stray bytes. So short a trailer no longer counts, in any picture.
- 61 of the damaged copies passed as clean at first. In a PDF, a picture with a damaged filter name was taken for bare pixels, and a stream that lost its `obj` took the dictionary before it.
  Those are now `Unknown`. Damage to the Exif pointer itself still hides a position, as it does in a bare photo.
- The pattern for places in a picture's metadata cannot serve a document's own XMP, since it takes any pair of decimals and any property named `location`.

## Left
- A PDF that is encrypted only to restrict editing is asked about, though it could be opened.
- Saved e-mail, xz, bzip2 and zstd are not opened, and go unasked.
- No file with a tagged photo from Microsoft Office itself was at hand. Locked office files, and objects inside old ones, are tested on files built by the tests.
