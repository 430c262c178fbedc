# Thirty-four clean restarts looked like a loss

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** Senders stored old mail again, expired mail too.

**Cause.** A shard listed 32 epochs, and a stub of any other counted as lost.

| option | outcome |
|---|---|
| Let stubs of crowded-out epochs rest | On paper. One of those restarts may have been a restore, so needless resends would become silent loss |
| List all in the map | On paper. Every worker would download them, for every shard |
| The log lists all, and the map the latest 32 and earlier losses | Chosen |

**Fix.** A device joins each published list to the one that it has. If they do not overlap, it asks the shard, by the probe that it already had.

**Cost.** A reply can have 14 kB of epochs, where members passed on at most 1 kB. Lists grow only at feature level 5.
A needless resend still follows 768 restarts in a sender's absence, or 32 and then a fire. A device of 0.5.0 behaves as before.

**Tests.** `seventy_reboots_cause_no_resend_and_hide_no_loss_…`, and `whoever_follows_the_map_knows_every_epoch_…`.
