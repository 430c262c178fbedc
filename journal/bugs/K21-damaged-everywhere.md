# An entry that is damaged in every copy blocks a refill

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** One flipped bit in one entry on all four survivors. The lost member was never replaced, and the status said only "1 shard moving".

**Cause.** A copy waits at a damaged entry, and only a new history reported that.

**Fix.** The member that is being filled reports the entry, once its leader has asked for it in vain for 10 s, and the status is Degraded. At first the refill still waited until a sound copy returned, the mail expired or the operator acted.
Sending a blank in its place was tried. The refill ended and the new member voted, but its ledger refused the next entry, which no longer followed, so it served nothing. Two copies also held different entries at one index.
Rebuilding the entry from those files was not tried, and would help only with heads, which are a fifth of the bytes.
Copying the hole was rejected on paper: the new member could apply nothing past it, so a shard that moved would have nobody left to serve it.

`accept-loss` now [gives such an entry up](N654-backup-unpacked-over-the-folder.md), and the refill ends. At first nothing did so unasked, since a member that was declared lost may still come back with it.
With [custody](../decisions/storage/custody.md) such a member hands the entry over, and its sender resends it. So for a while the directory took those steps itself, after `replace_after`.
That stops the shard for a whole copy, and tells all its readers of a loss. A numbered blank, committed through the log, would do neither. It was not built: only an index knows the entry's mailbox and number, and every index may need that very replay.

**Giving up unasked was wrong,** and is undone. It broke 0.4.0's promise that only the owner or the operator ends mail early, and custody did not make up for that:

- A refill is usually for a member that is declared lost, and that disk may have the entry. The directory passed over just those members.
- A hand-over brings back only mail, in a new place, and a post only while its record is in force. A blanked drop or record is not handed over.
- The epoch said that the operator had declared the loss, so the status said nothing.

Going on only while every storage node runs was rejected on paper. Only the operator knows of a backup, and a shard whose refill waits still takes and serves mail.

**The last sound copy was deleted.** That review found another way to lose the entry. A swarm of six drops a lost member, since five voters remain. When it returned, it heard that the others held the log, and deleted its own.
A voter with damage now tells a former member that it does not hold the log, and asks it for the entry. Damage that nobody has met yet cannot hold it back.

**Copying the hole** was built after all, since waiting left all the shard's other mail short of copies. Once its peers have been asked for 10 s, the leader sends the entry's position alone.
The new member stores it as damaged, so nothing is given up, and a sound copy that returns mends every member. The entry may have changed the voters, so today's come with it, as with a snapshot.
The old objection is met by a rule: while the leader knows of damage, a move drops no member that is not declared lost.
It costs one new note, `Hole`, which 0.5.0 drops, so its refills wait as before. No stored format changes.

**A peer's index.** The new member then held and voted, but served no reader, and nor did one that had lost its index. Such a member now takes the whole ledger of a peer that applied the entry in time, and goes on from there.
Sending only that entry's effect was rejected on paper: no ledger remembers which entry dropped mail or changed a record.

A move now goes on once each new member has saved such a ledger, and each leaving member has itself asked for the entry, which shows that it lacks it. One that is off still holds the move until it returns or is declared lost.
The old members may go on serving a damaged text from their files of heads, so a move would have ended that. Those heads travel with the ledger.
At first the new member still called that text damaged, since it read on through the log from an earlier head. The same test found [N2600](N2600-member-refuses-every-reader.md).
With no member held up, only the leader named the damage, and a leader that had just started did not. Any member in service now does.

It costs two new member frames, which earlier programs drop, and one shard's index in memory at both ends while it travels. That was not measured on a large shard. The new member reads earlier heads from its log, which is slower.

**What no fix can reach.** If every index is lost too, nothing says what the entry did, and it may have shut a device out. The shard then waits for a sound disk or for `accept-loss`.

**Tests.** `a_member_that_was_left_out_gives_the_last_sound_copy_…` failed before that. `a_copy_that_an_entry_damaged_everywhere_holds_up_says_so`, in `swarmpost-replica`, and `damage_that_blocks_a_refill_can_be_given_up_…`, in the simulator's schedules. `damage_is_never_given_up_unasked_…` holds the promise, and `damage_that_the_operator_gives_up_…` shows custody after it. `a_new_member_is_filled_…` was expected to fail, and now passes. `a_copied_hole_outlasts_a_power_cut_…` covers the rest.
`a_member_that_was_left_out_…` took the blocked refill for granted. It now requires the refill, and then the entry on all six members. `a_new_member_serves_though_…` was expected to fail, and now passes. `a_shard_moves_twice_…` and `a_move_waits_for_the_member_…` cover moves.
