# Locations: an allow-list, and more than one recipe for a photo

## Problem
The check looked for a position in the first Exif block and for two XMP names. A phone's video, a second Exif block, an appended picture, and base64 or UTF-16 all went unasked,
and a file that failed to parse counted as clean. A HEIC with a position could go only with it. `--photo` had one recipe: a screenshot of 1,080 by 8,400 arrived 165 wide, one of
11 kB grew to 97, and transparency, animation and a wide colour space were lost without a word.

## Options
| | outcome |
|---|---|
| More patterns on the deny-list | Not built. Each wrapper needs its own decoder, and the next one leaks again |
| `img-parts`, `little_exif`, `nom-exif` | Not used. Between them they cover the formats, but each is made to find or edit the blocks that it knows, and the fault is in the rest |
| Decode HEIC, and scale it | The one decoder in Rust that was looked at, `heic`, is under the AGPL |
| **List what a format needs; all else is metadata** | Chosen. One walk serves both the check and the removal, so they cannot disagree, and the removal checks its own result |

The verdict has three values. What cannot be read is `Unknown`, and is refused like a position. That refuses more originals than before, such as those of phones that append a trailer of
their own, so there had to be a way to send every pixel without the rest: `--remove-location`. Files of boxes point into themselves, so their metadata is overwritten where it lies.

Checked from outside: after the removal ExifTool finds no position in any sample, FFmpeg gives the same checksum for every frame of six videos, and libheif and libwebp decode the pictures.
The samples are drawn and tagged by those tools. No file from a real iPhone was at hand.

## Wrong guesses
- Blanking only the samples of data tracks seemed enough. Editors leave old metadata between the samples, so whatever no kept track accounts for is blanked instead.
- That alone would have erased sound: older QuickTime gives plain samples a size of 1, and the true size is in their description.
- A pattern was to find 3GPP's `loci` box, whose coordinates are binary. It missed FFmpeg's, so the box is now found by its place in the tree.

## Photos
A photo is the scaled picture only if that is under four fifths of the original without its metadata. The margin is there because Lepton gains more on a camera's file than on one that is already lean.
The first rule kept every short side at 720 or more. Three of the corpus's ten chat photos are wider than 16:9, and were then hardly scaled, while 720 is still too little for a desktop's page.
Now shapes up to 2.4 to 1 are as before, and a longer picture gets the width of a page: the screenshot arrives 960 by 7,466.

The JPEG decoder keeps two bytes for each coefficient of a progressive file, outside the limit that it is given, and the WebP and GIF decoders keep a canvas. Those are now reserved before decoding.
