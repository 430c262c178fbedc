# N900: members that returned after `accept-loss` acknowledged mail, and then set it aside

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** Three of five members were cut off and declared lost, and the loss was accepted. When the relays could reach them again, they saved mail from workers with an older map, in the history that had been given up.

**Cause.** They still had a quorum, and an onion could reach them a round trip before the map did.

**Fix.** Once a network has accepted any loss, a middle passes nothing to a node that its map calls lost.

**Cost.** In such a network, a member that was declared lost serves again only once the directory has heard from it.

**The rest: a middle is cut off with them.** On real processes, `accept-loss --yes` said nothing of the silent middle. A worker on that side was told `saved`. When the cut healed, the members set that mail aside, and the status was Healthy.
The reader had been told of the loss before the mail was written, and was not told again. The sender hears of a loss only if a mailbox of its own is in that swarm. Sending again under the same ID delivered the message.

**Second fix.** `accept-loss` is refused while a middle and three of a shard's members are silent, whether or not they are declared lost, and names them. It goes ahead once the middles are back, since they then get the map, or with `--switched-off`.
That costs an operator whose middle is really dead one more word. A middle that has been retired or evicted meanwhile is no longer seen, and `start-over` does not ask.

**Why no node can prevent it.** Take two runs. In one, a site with three members and a relay of each duty is cut off, and the loss is accepted outside. In the other, everything outside has failed. The site hears the same in both, which is nothing.
In the second it must save mail, since three members are reachable and mail needs no directory. So it does in the first. Outside, likewise, a site that is cut off looks like one that has burnt down, after which the loss must be acceptable.
A lease from the directory would end that, but mail would then stop with the directory. One from a majority of the nodes would stop the surviving half of two sites, with no directory left to overrule it.

**Third fix: the mail comes back.** The members [hand over](../decisions/storage/custody.md) what they set aside, and senders learn of the loss from the map. Such mail stands behind what was written later. What the old log had dropped or expired is left out,
and a post is taken only under the record that it was sealed for.

**Tests.** `a_middle_passes_nothing_to_a_lost_member_…`, in `swarmpost-relay`. `regressions/record/load/returning_members_acknowledge.py` first showed it. A schedule for the simulator passed without the first fix, since its probes have the newest map, and was dropped.
`regressions/known/cut_off_site_acknowledges` and the seeds that fork a swarm show the third.

**The refusal is gone** now that such mail heals. It kept a stranded swarm stopped for as long as any middle was silent. `--switched-off` is still taken, and does nothing.
