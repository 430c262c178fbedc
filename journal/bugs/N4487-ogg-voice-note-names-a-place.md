# An Ogg voice note could name a place

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** The check for a location read the tags of WebM and MP4, and passed all Ogg that held only sound.

**Fix.** An Ogg file with a comment that names a place needs `--keep-location`, as a voice note or as a file. Only the pages before the sound are searched, so speech cannot match by chance.

**Test.** `regressions/device/voice_note_names_a_place.py`.
