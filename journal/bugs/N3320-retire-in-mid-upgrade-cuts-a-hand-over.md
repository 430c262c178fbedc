# N3320: in mid-upgrade, `retire` barred a node that still had lost mail

Status: fixed

**Found by** a reader of the code (a model), and shown on real processes. One relay still ran 0.5.0. A member returned after a restore of every other node, and could not read some set-aside logs. `retire` exited with 0, and 20 of 24 saved texts never came.

**Cause.** [N2444](N2444-retire-cuts-a-hand-over-short.md)'s fix put "handing over" in a report's extras, and no node sends those until all are upgraded. The directory took that silence for "nothing left". Its own tests missed this, since their reports have extras at any level.
A node that returned on 0.5.0 after the upgrade was kept after `accept-loss`, but not after a restore.

**Fix.** In a network that has had either, a retiring storage node that cannot say is taken to owe mail. After 20 s without progress, `retire` exits with 3 and asks for the upgrade.

**Cost.** Such a network cannot finish retiring a running storage node until every node is upgraded, that one too, however old the loss is. One that dies then, and is retired before it is lost, must be evicted. `evict` ends any such wait.

**Not chosen.** Keeping only the nodes that the roster has marked would miss one that returned while the directory ran 0.5.0.

**The lead** was the opposite: that after any loss, retiring a running node on 0.5.0 waits for good. It does, once the others are upgraded, by [N2740](N2740-new-leader-ends-a-hand-over.md)'s rule. Upgrading the node ended the wait in a second. But `retire` never returned, and blamed the replacement or a group. It now says the same as above.
A first try at the loss, with 60,000 texts and sound logs, passed: the hand-over ended before the retirement did.

**Tests.** `regressions/operator/mid_upgrade_retirement_cuts_a_hand_over`, which failed without the fix, and `after_a_loss_a_running_node_retires_only_once_…` in `swarmpost-directory`.
