# N4600: once, a returning node's hand-over did not end within a minute

Status: open

**Found** by a full run of CI on `0368a3a7`, in which everything else passed. `known/second_returning_member_revives_expired_mail` waited 60 s for the first returning member to mark all twelve of its set-aside logs, and gave no verdict. The machine's load was 168. The script keeps no node's log, so nobody knows which shard was missing, or whether that shard had the mail.

**Tried.** The same program passed the whole script four times. The part up to the first hand-over passed 335 times, with up to 28 at once.

**Not ruled out.** A hand-over may stall, which would keep saved mail from its reader. Or one log may rightly have been deleted and never marked, which would be the script's fault. The memory of returned mail and trailing voters both changed shortly before.

**Next.** Have the script print the folders and the node's log when it gives up.
