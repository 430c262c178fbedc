# N203: a location still passed under other names, in an SVG, and in other frames

Status: fixed

**Found by** the tester who tried to break the fix for [N19](N19-location-passes.md) (a model).

**How it showed.** `--file` sent XMP's `shotLocation`, `GPSAreaInformation`, `coverage` and `locality`, and an SVG with a located photo inside. Removal kept the position in a MOV's TIFF frames, and in fragmented PNG frames.

**Cause.** XMP is still searched by names. An SVG counted as text. Frames were followed only if they were JPEGs or PNGs in a file with an index, and a bare TIFF or a PNG's `eXIf` has none of the marks that the net looks for.

**Fix.** Those names count. An SVG with a picture or XMP in it is not clean. A video whose codec is a picture format that is not followed, or is followed but in fragments, is neither clean nor cleaned.

**Cost.** Such videos can go only with `--keep-location`. XMP is still a list of names, since a caption can name a place in any words.

**Test.** `a_place_is_found_under_other_names_in_a_drawing_and_in_frames_that_are_not_followed`. `regressions/known/location_still_passes` was wrong before, and is right.
