# Other places with the mistakes of N1801 to N1807

The tester of the nodes' core and a reader of its finds, both models, named these places by reasoning. A model checked each against the code and the journal.

| place | outcome |
|---|---|
| A loss undoes `staff revoke` or `phrase --forget` | Fixed by N1803, since they are the same lock (`the_loss_of_every_swarm_undoes_no_sign_out_…`) |
| A thief's lock is taken after 10 s, and `hear_answer` then turns the true one away | Fixed by N1802 (`while_its_mirror_is_out_of_reach_…`). `settle_lock` refuses every lock until the true ones are back, with no timeout. After a restore of every node it is open (N1804) |
| A device that is restored meanwhile is told that there is no lock | Fixed by N1802. `Reader::next` answers `AwaitsLocks` before it gives any record |
| `judge` saves mail for a revoked mailbox meanwhile | It still does, as N1802's cost says. Sends must be stored, and nobody can read that mailbox until its lock is back |
| Any earlier loss, followed by a fire | Fixed by N1801 (`a_second_fire_neither_hides_the_first_…`). `begin_epoch` starts from the map's list, whatever its losses were |
| A loss's epoch is crowded out by 32 later ones | Fixed by N1805 (`seventy_reboots_cause_no_resend_and_hide_no_loss_…`) |
| Crowding changes `history_with_proofs` | Fixed by N1805. The map keeps 32 earlier losses, so `last_loss` stays |
| Needless resends fail a message whose file was deleted, or leave a leaver's posts in the outbox | Fixed by N1805, which ends those resends. After a true loss the text goes alone (N2100) |
| A shorter retention cancels a resend that is due | Fixed by N1807 (`a_loss_is_judged_by_the_retentions_before_it_…`) |
| The directory's time stands during an outage | Open (N2704) |
| A mirror that was full is not asked again for an hour | Fixed (`a_removal_is_mirrored_soon_after_the_mirrors_disks_have_room_again`) |
| A nearly full mailbox refuses a file's dummy | Not traced. It is among the [leads](leads-after-0.5.0.md) |

## Leads about hand-overs

| lead | outcome |
|---|---|
| A restarted hand-over discards posts | Not reproduced. With 72 power cuts, before and after the record came back, 90 posts came once and in order (`a_hand_over_that_keeps_losing_power_…`) |
| A quota stalls one | By reading, only the allowance for new mailboxes applies, past about 20,000 in a shard. The member keeps the log and offers it again, so that is a delay, as in K32. An exemption would let one seized node fill every shard's memory |
| One in 64 of 0.5.0's tags | Open ([N2921](../bugs/N2921-old-tag-passes-for-handed-over.md)) |
| 6 of 8 texts | Most likely [N2920](../bugs/N2920-last-seconds-are-not-handed-over.md), which is open |
