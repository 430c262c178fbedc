# N6032: a loss put a superseded order back on top

Status: fixed

**Found by** the tester of losses (a model).

**How it showed.** The first words went again and a spoken correction did not, because its recording had been deleted or it waited for the low-data allowance. A correction by somebody who was no longer a poster came back as a plain post.

**Cause.** The device sent the first words on the assumption that its own correction would follow. Readers judged a poster's right by the post's new place in the mailbox.

**Fix.** Words that no longer stand never go again. An order whose recording is gone goes as its text, and no order waits for the allowance. A former poster's post counts if its version is dated before the shard's last loss.

**Cost.** For as long as the map lists a loss, a former poster with an altered program can backdate an order. So can a device that wrote one before the loss without knowing of its demotion. The order bears their name, and removing them from the group stops it.

**What was guessed wrong.** The stand-in for a deleted recording first did nothing, because such a post's label was not read. That had also left such an order unmarked once it was corrected.

**Test.** Three tests in `lost_roll_calls`: for a deleted recording, low-data mode, and a former poster by resend and by hand-over.
