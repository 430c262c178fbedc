# N6004: after a guard's restart, idle pollers stood in front of followers

Status: fixed

**Found by** the tester of storms (a model), who restarted one of two slow guards among 800 connected pollers.

**How it showed.** Followers waited up to 28 s for new mail.

**Cause.** Every device whose link had worked lately said that it was returning, and so went to the first line. Pollers are most of the connected workers.

**Fix.** Only a follower says so, or a device that had a read under way. The guard learns nothing new, since it sees a subscription anyway. The worst follower then waited 3.6 s, on a round trip of 400 ms.

**What is left.** An idle poller still dials at once, and takes a place among the waking. It would need that turn at its next poll, so putting the dial off saves the guard nothing.

**Test.** `reaching::lines::idle_pollers_do_not_stand_in_front_of_a_follower_…`.
