# Leads that are not traced

Each was seen once, or only read in the code, while the bugs of 0.5.0 were being fixed. The testers and readers were models.

## Seen once

- The first script for N1870 once ended in its set-up, since `network status --wait` found the network in need of attention. The load average was 172, and the finding was not kept.
- A schedule in the simulator left its shard stranded under [a change that was not kept](../bugs/K38-replay-after-a-power-cut.md).
- `groups/locked_out_after_redo` twice ended with "the post was not saved". It then passed 73 times, of which 24 ran at a load of 36 to 83, 16 were starved of CPU and 6 had a slow link, and on 60 seeds in the simulator. One guess was that a late second answer passes for a new loss, but the first ends the other request. The script now prints the reason.
- Five of seven runs of `links/repeated_hangs_deafen_tcp_follower`, started together, ended with "the texts were not saved". Over 20 GB had just been copied on the same disk. The next 202 runs passed.
- On a full disk Chromium evicted the site just after the web app had opened, and the app showed its contacts as if nothing had happened. What becomes of mail that is written then was not tried.
- During a declared loss, a fetch called a long text lost and then printed it whole. The load's checker raises a false alarm for that.
- Mail that was dropped, and sent again after a loss, filled the quota and kept unread and urgent mail out.
- The load's `losses` profile raised 35 alarms of order in one run. Those that were examined were false: a restore had brought dropped mail back.
- `known/stuttering_swarms_loss_is_never_resent` ended in its set-up in two of five runs on a busy machine, and a tester's runs twice lacked waiting mail there. Six later runs passed, and in a seventh the mail had 35 s of life left. In one more, no device finished a fetch in the 20 s after the freezes, just after a build had been linked on the same disk. In over 70 further tries, with the members awake for 2 to 500 ms at a time, all did within 5 s. Since the script signals its members without starting threads, eight more have passed, at loads of up to 97.
- After a `renumber`, putting an earlier backup into folders that kept their `keys/` left no leader and no mail. The spare map there may be the cause.
- With one swarm, if every member's device is restored from a backup around a loss, the group's keys are gone and its saved posts never arrive. That was seen three times. A hand-over carries no records.
- A newly linked device's first `sync` after a loss exited with 3, though its owner had no groups. An outsider's `sync` exited with 4 after answering a revoked caller.
- When a head replaced a backup's stand-in, its running timer seemed to start again.
- Under load, the set-up of `groups/moved_post_loses_long_id` twice found a post to a closed group unknown, not refused. Its guard had probably used the spare route. The script now takes either, and requires the warning that the group is closed.

## Read in the code

- A nearly full mailbox may refuse a file's dummy, which has no line in the outbox to cancel.
- An outsider who has read a member's revocation and then only follows their mail may not hear of a reinstatement, so their refused post waits. [Their next `send` frees it](other-places-groups.md).
- A directory leader behind a firewall may lock the operator out, as in [N3240](../bugs/N3240-moved-directory-node-takes-the-lead.md). `node ready` may pass before a node's address has been dialled back.
- The status advises retiring lost nodes even when they hold the last copy of mail.
- A member that misses over 32 cold starts may bring back expired mail after a total loss and `new-history`.
- A device that has not read its list may replace a moved post's timer. A `rejoin` that exits with 5 may leave the invite replaced.
