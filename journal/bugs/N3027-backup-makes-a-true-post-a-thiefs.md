# N3027: a backup made a true post a thief's

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** Amina had once signed a phone out, and posted to a group. Bob, who had not heard of that sign-out, moved to a new device by a backup. When he did hear, her post was shown there as a signed-out device's.

**Cause.** The store kept only a hash of the key that had endorsed a message. A backup found that key by trying those that its sender was known to have moved to.

**Fix.** The store also keeps each sender's last 16 endorsing keys, and a backup or a link tries those.

**Cost.** One row for each sender who has signed a device out. A message that was fetched before the upgrade is covered only once another has come under the same key.

**Test.** `regressions/device/backup_makes_true_post_a_thiefs`.
