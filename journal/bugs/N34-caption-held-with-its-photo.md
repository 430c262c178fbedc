# N34: a text of 7,400 to 8,000 bytes was held back with its photo

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** In low-data mode such a caption was not printed, though text of up to 8,000 bytes is promised never to be held.

**Cause.** The preview was given the head's room first, and a text that no longer fitted went among the parts.

**Fix.** The text comes first, and the preview is left out if both do not fit. So those few pictures have no preview.

**Test.** `a_text_of_8000_bytes_is_not_held_back_with_its_picture` failed before the fix, and `regressions/device/caption_held` is right.
An older test asked for a preview whatever the caption, which cannot hold together with the promise. It now checks both the text and the preview at each size.
