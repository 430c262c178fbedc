# N6363: a withdrawal hid an earlier message with the same label

Status: fixed, and never released

**Found by** the tester of fixes (a model).

**How it showed.** A device that was restored from the phrase used a forgotten `--id` for other words, and withdrew them. The first message went blank too.

**Cause.** The fix of [N6064](N6064-one-message-with-several-names.md) guarded only the later message against the earlier one's revisions.

**Fix.** Two first versions that were both saved share no revisions. The seeded story showed that a loss can let two be saved within one retention, and those are one message. Their dates alone could not tell that, since an operator can shorten the retention for a while, so the map must show the loss. Each revision that is listed under a label notes which first version it is about.

**What is left.** A reader who has never had the later message cannot tell it from one whose ID was taken, and applies its revisions to the earlier.

**Test.** `revising::a_later_use_of_a_forgotten_label_…`.
