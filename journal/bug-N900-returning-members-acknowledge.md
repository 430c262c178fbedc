# N900: members that returned after `accept-loss` acknowledged mail, and then set it aside

Status: fixed, where the middle has the map

**Found by** the tester of the record (a model).

**How it showed.** Three of five members were cut off and declared lost, and the loss was accepted. When the relays could reach them again, they saved mail from workers with an older map, in the history that had been given up.

**Cause.** They still had a quorum, and an onion could reach them a round trip before the map did.

**Fix.** Once a network has accepted any loss, a middle passes nothing to a node that its map calls lost.

**Cost.** In such a network, a member that was declared lost serves again only once the directory has heard from it.

**What cannot be known.** Relays and workers on the three's side of the cut see just what they would with the directory and two members down, when mail must flow. The guide says to switch such nodes off first.

**Test.** `a_middle_passes_nothing_to_a_lost_member_…`, in `swarmpost-relay`. A schedule for the simulator passed without the fix, since its probes have the newest map, and was dropped. `regressions/record/load/returning_members_acknowledge.py` is the script that showed it.
