# N6020: a large hand-over was rationed like a flood

Status: fixed

**Found by** the tester of storage at real sizes (a model), on real processes.

**How it showed.** After `accept-loss`, a returning member handed mail over until it had taken half of the room. The rest stayed away from its readers, and the status advised revoking the pass.

**Cause.** The leader asked and charged the ration for every item, wherever it came from.

**Fix.** Handed-over mail is neither refused by the ration nor counted towards it. Nor is mail that its sender marks as lost, for one retention after a known loss, until only a sixteenth of the disk is left. A hand-over that full disks refuse now rests before it reads its log again.

**Cost.** Anybody with the pass can mark mail. So for a retention after a loss, a flood meets only the mailboxes' quotas and the ration of the last sixteenth.

**Test.** `full_disks::a_hand_over_that_takes_most_of_the_room_…` in `swarmpost-member`. Without the fix a reader got 57 of 200 files. Marked resends have no test of their own.
