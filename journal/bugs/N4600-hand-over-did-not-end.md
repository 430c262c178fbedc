# N4600: once, a returning node's hand-over did not end within a minute

Status: open

**Found** by a full run of CI on `0368a3a7`, in which everything else passed. `known/second_returning_member_revives_expired_mail` waited 60 s for the first returning member to mark all twelve of its set-aside logs, and gave no verdict. The machine's load was 168. The script keeps no node's log, so nobody knows which shard was missing, or whether that shard had the mail.

**Tried.** The same program passed the whole script four times. The part up to the first hand-over passed 335 times, with up to 28 at once.

**Not ruled out.** A hand-over may stall, which would keep saved mail from its reader. Or one log may rightly have been deleted and never marked, which would be the script's fault. The memory of returned mail and trailing voters both changed shortly before.

**Tried since.** 63 more runs, eight at once on one core, took 5 to 11 s. The simulator played it on 1,200 seeds, with every node paused again and again for up to 20, 200, 600 or 1,500 ms.
In 1,199 the member had twelve logs and marked each once, within 20 s. In the other, the paused directory took no order for a minute, before any hand-over.

**From the code.** A log of a history that was given up is always set aside, and is never deleted. Three ways to the symptom remain, and none loses mail.

- The member had only eleven logs. Founding orders end once the network is founded, and a member that lacks a copy altogether still reports that it is ready.
- One log waits for its leader. Each has 20 tries of up to 4 s before the next has its turn, so one silent leader can use up the minute.
- The process did not start. The script never looked.

**Next.** When it gives up, the script now prints the status, the node's log and each folder's mark, which tell those apart.
