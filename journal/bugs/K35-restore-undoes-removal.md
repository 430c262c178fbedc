# A swarm's restore quietly undid a removal

Status: partly fixed

**Found by** an earlier issue and the documents' caveats. After a restore, a removed person read a post by a member who had not seen the removal, and
a removed admin could oust the real one.

**Cause.** Only the swarm's record told a member of a removal, and nothing made anybody doubt a record that had gone back.

**Fix.** Posts and changes name the swarm's era, its history of maps and its shard's loss mark, and the swarm refuses those that name an earlier one.
So a post that was queued offline is caught too. In a new era posts wait until every admin has put back what they know, given the others their word,
and one has marked the record. Putting out an admin who has not is held; if it is confirmed, the record is marked as disputed, and each member must
choose. `group join` goes on regardless. **Cost:** after any loss a group cannot be posted to until all of its admins have connected, or each poster
has chosen. Two new requests, which 0.3.0's nodes do not answer. A group whose network had a loss before the upgrade waits once in the same way.

**Test.** The module `losses` in the simulator's tests of groups, for a restore and for an accepted loss; those of the hold were seen to fail without
the fix. On real processes: `known/k35_restore_undoes_removal` and `known/k35b_former_admin_takes_over`.

Programs of 0.3.0 at first posted without the check. The swarm now refuses their posts after a loss until the record is marked, as `groups/old_poster_outruns_lost_removal` shows.
**Cost:** if an admin is on 0.3.0 too, those members cannot post until they upgrade.

**Left.** A former admin who confirms, or runs an older program, can still put the real one out, who must
then make a new group; members' posts wait. One who runs an altered program can forge the mark: a record that removes A and one that removes B look
alike to whoever saw neither, and only a time signed by the swarm could order them. A removal is lost for good if every device that knew of it is, and
a loss that the operator never declares starts no era. Having each admin vouch with a record of their own was the first plan, but an admin who knew
nothing would then fork the record every time.

**Tried.** Never putting out an admin who has not vouched, even when that is confirmed: one arm less in `mark_change`. It closes the case for unaltered programs, and `open_k35_…` passed.
But an admin whose phone is lost or stolen never vouches, and could then never be removed: `losses::an_admin_who_never_vouches_can_still_be_put_out` failed. That is worse, so it was undone.
No rule on today's records can do both. Ann, whose removal of Max was lost, holds a record that removes him, signed with the old admin key. A thief with Ann's phone and an altered program can
sign the same bytes after Max has rightly removed her. Whatever puts Ann back puts the thief back. Receipts that a swarm signs for each record would tell them apart; that new protocol was not tried.

The fix at first took `Lost` for a failure, so a new group's first record rested for 2 to 4 s on any shard that had ever had a loss. The clumsy worker found that,
and `losses::a_loss_long_ago_does_not_slow_the_making_of_a_group` shows it.

## With mirrors and receipts
One swarm's loss now takes no record, so all of this is left only for a loss of the mirrors too. There the real admin sends their record with the swarm's receipt, and it replaces a disputed one.
`losses::the_real_admin_overrules_a_former_one_who_insists` had been expected to fail.

The plan was "of two rivals, the earlier receipt wins". Working through it showed three harms, and each narrowed the rule:

| harm | rule |
|---|---|
| A stolen phone that holds any lost record would undo its own rightful removal | The device needs a claim that a former admin made every record since. The swarm needs the lost line to have changed the admin key |
| A sound admin's removal in the replaced records would be undone, after they had vouched | The same claim |
| Posts that were saved under the replaced records would open for nobody who had yet to fetch them | The swarm refuses once there is one |

**Left.** So the former admin still wins by posting first. Losing a saved post is worse than making a new group. To close it, a record must carry two lines' keys, and a member who has both must hand them to an admin.

Two cheaper ways were weighed. The swarm could refuse posts under a disputed record, but the admin of a group with a stolen phone in it could then never post again. Or it could take the rival regardless, and have
authors resend, but the former admin is out by then, so their saved post would be lost. Nothing leaks meanwhile: each other member's posts wait until they choose.

## Carrying the disputed record
Two ways were left for the former admin to win: a post, or a record by any other admin, even one of their own making.

| how saved posts stay readable | verdict |
|---|---|
| The claim seals the disputed key to the ousted admin | A stolen phone would get it too |
| The swarm keeps the disputed record beside the rival | It needs a new command, a new request and a place in mirrors. Worse, a member who saw the lost record is current, and so would fetch nothing before the posts |
| A member hands the key over before the swarm takes the rival | The real admin waits for a member, who needs her whole record first |
| **The rival is a new record, which carries the disputed one in its own slots** | Every reader fetches it unasked, and mirrors copy it. The swarm only checks that it is there |

A record that follows the receipt's could name any admin keys, so it also carries that record's two shelves which prove them. Its number must pass the disputed one's, since posts are stored under numbers; empty steps make up the difference.
**Cost:** the record is up to twice as large until those posts expire and 64 more changes are made. The real admin cannot read the posts of the dispute, which their authors chose to seal without her. Handing her the key was not built.

The claim was a signature that one admin had made every record since. It now lists who put out or promoted whom. The real admin's device voids the former admin and their appointees, stays out if anybody else put her out, and repeats everybody else's removals.
Leaving those to each sound admin's own merge was the first thought, but one who had vouched already would not have been waited for. **Cost:** a sound admin's additions and renames in the disputed line are undone, and they are told.
Whoever once had the charter can test addresses against a disputed record's claim. Since a post no longer ends the time for overruling, an altered program that holds a lost change of admins has longer to try it; members who saw the dispute refuse.

Reading the old rule showed another fault: a device that had seen the former admin's changes, but not yet the dispute, took them for lost steps and merged them back. It now finds its record among the carried one's ancestors, and lets it go.

**Tests.** Six in `losses`, from `posts_under_an_overruled_record_…` on, and the one that had been expected to fail.

## With no dispute
The groups' story 910,163 needed no insisting. A founder handed over, the heir removed them, and the loss took both. The founder was then the only admin, so vouched alone, and the heir waited for ever.
The heir is a member there, and so can read its steps. If they show no admin in good standing, the heir overrules. The swarm now takes a rival for any record that has not merged the lost admin key.
A claim in every record after a loss would also serve an heir who is no member, but would let every former member follow later removals. **Test.** `losses::an_heir_takes_the_group_back_…`.

## A last change with no receipt
`losses::a_member_whom_both_lines_added_…` passed on its seed and failed on 7 of 12 others. The first guess was that the newcomer's invitation came late. But ten more minutes and another round of syncs changed nothing:
the real admin had never overruled, and the former one kept the group.

**Cause.** A receipt comes only with a fetched record, and a device kept one only for the record that it held. After its own addition, promotion or rename it fetches no record, since the key is the same.
So any such change after the removal cost her the receipt, unless a fetch that was under way happened to bring the new record.

| option | verdict |
|---|---|
| Fetch the record after every change | It costs a round trip, and a link that dies in between still loses the group |
| The swarm takes a receipt for any ancestor of the real record | A thief with any old receipt could make up a change of admins after it |
| A receipt in the answer to an upload | A new reply, and nodes would have to be upgraded |
| **Keep the last receipt, with that record's two shelves which prove its admin keys** | No request, and no change in the swarm, whose proof is the same. The archive is version 3 |

The rival still follows her latest record, so her later changes stand. Who counts as a former admin is judged only up to the receipt's.
Fetching after each change of the admin key was built too, and taken out: its test passed without it, since such a record always has a new key, and is fetched already.

**Left.** A device that is cut off between the change of admins itself and that fetch has no receipt for it. Its change had not been reported as done.
**Tests.** That one, now on twelve seeds, and `the_real_admin_overrules_though_cut_off_…`. Both fail without the fix.

A test of what is left cut her off ever sooner, by a tenth each time. The removal took 125 ms, and a cut after 112 ms lost the group. After other changes were merged, the same test no longer showed it, for a reason that was not traced. So it was not kept.

## A receipt in the upload's answer
It took no new reply after all. A put asks for it by an extra, and the answer has it as another, so earlier nodes and devices pass over both. A device that has heard that its record was taken now holds the receipt too.
**Cost:** about 45 bytes in that answer. **Test.** `losses::the_real_admin_overrules_though_cut_off_as_soon_as_she_heard_…` cuts her off in the millisecond in which the answer comes. It failed without the fix.

**Left, with no fix possible.** The answer itself may never come. After the loss, the nodes' disks are as they were before the upload. Ann's device holds a signed record and no word from any node.
Every disk and device is in the same state if a thief makes that record on Ann's phone after Max has rightly removed her. No program can act differently in the two, and the thief must lose.
A second reader (a model) checked this. It assumes that no other device fetched her record before the loss, as in the test.
Ann was never told that her change was made. `losses::open_k35_…` hands her upload to the swarm and drops the answer, so it depends on no timing.
