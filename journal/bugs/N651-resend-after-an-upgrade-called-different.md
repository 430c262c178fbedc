# N651: after an upgrade from 0.1.0 or 0.2.0, the very same `send --id` can be called a different message

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.2.0 sent `--photo P --id X`. After the upgrade the same command exited 2, and advised another ID, under which the reader would get the photo twice. So did a large text file that had been deleted, or was sent again
from a restored device, and from 0.1.0 any file on such a device. What 0.3.0 sent is known.

**Cause.** All that is left of the first message is its scaled picture, or a digest of its compressed parts, and 0.3.0 changed both scaling and compression. An ID of 0.1.0 says nothing of a file.

**Fix.** The old encoders were nearer than had been guessed. Where this release chooses PPMd, 0.2.0 used the same zstd, so that digest is tried too, and 0.1.0's plain one. If `send --photo` finds its ID taken, it scales the picture as 0.2.0 did, and tries that.

**Cost.** 50 lines that keep the old scaling, and a second packing when an ID is taken.

**The rest.** 0.1.0 gave a label the same ID whatever it said, so a device with no record of the message cannot tell a repeat from another file. That was thought to allow no fix. But the reader can tell:
the message now goes as a [further delivery](../decisions/device/deliveries.md), which is hidden if it is the same and shown if it is not. So does a text under an ID of 0.3.0, which used to be called saved unseen.

**Tests.** `a_file_that_the_second_release_packed_is_known_…`, `a_photo_that_the_second_release_scaled_is_known_under_its_id` and `under_an_id_of_the_first_release_…`. `regressions/operator/resend_after_upgrade_called_different` checks against 0.2.0 itself.
