# Two full disks and a lost leader stop reads

Status: fixed, but for a limit

**Known** from the manual's own caveat. The tester who checks records (a model) met it on real processes, on the way to [N2104](N2104-full-disks-age-unreadable-mail.md).

**How it shows.** Two of five disks are full, and the leader dies with mail on its way. Fetches exit 5 until it returns or there is room. Nothing is lost, and the mail does not age meanwhile.

**Cause.** The two members with room hold the last entry. If the old leader fsynced it, it may have been acknowledged, and a read must show it. If not, that leader and the two full members can still replace it, and a read must not.
The four who run cannot tell which, and have no third disk to settle it on.

**Fix.** If only mail is in doubt, a member sends all that came before it, and then fails without claiming the end. Mail that three full disks have refused is [no longer in doubt](N2206-full-disks-never-settle-locks.md).

**What is left.** That last message waits, and the fetch exits with 5. So does all of a mailbox's mail if the entry is a drop, a record or an expiry. Serving either answer was rejected on paper, since each is wrong in one of the two cases.

**Why no fix is safe.** Three of five members cannot write, so nothing can be decided. Each way round that was weighed on paper.

| way | what it breaks |
|---|---|
| A full member records a promise to vote for no log that lacks the entry | A reader is then shown mail that is on two disks. If those two are lost, which is within the promises, every saved message is still on the old leader. But it cannot be elected, so the shard stops, or breaks that reader's cursor |
| A full member takes the entry into its reserve | It has been behind since it filled, and a log has no gaps. It may lack days of mail |
| The entry is called lost once the old leader is declared lost | It may have been acknowledged |
| A spare node takes a copy | A change of members is itself an entry, which needs a third disk |

One part could be narrowed. An expiry that is in doubt need not hold up a mailbox whose mail is all later. That needs the leader to die within the few milliseconds of such an entry, so it was not built.

**Tests.** `a_text_that_full_disks_leave_in_doubt_…`. `open_n1808_…`, in `swarmpost-member`, is expected to fail.
