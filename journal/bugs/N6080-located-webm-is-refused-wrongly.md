# N6080: a WebM recording that names a place is refused for the wrong reason

Status: open

**Found by** the tester of field conditions (a model).

**How it showed.** `send --voice` said that such a file was not sound alone. `--keep-location` made no difference. Nothing leaks, since the file is not sent.

**Cause,** from reading. In `swarmpost-pack/src/voice.rs`, `holds_only_sound` also looks for a place in WebM, so the format is not recognised.

**Fix to try.** Look for the place in `is_matroska_sound` instead. The file must still be refused without `--keep-location`. No fix has been tried.

**Test.** `regressions/trials/field/located_webm_cannot_be_spoken` shows it.
