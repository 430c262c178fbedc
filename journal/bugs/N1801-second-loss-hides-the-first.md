# A second loss hid the first

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** A swarm burnt twice while a sender was away for just over the retention. Its lost text was never sent again, and still showed as saved.

**Cause.** A shard that began empty started a new list of epochs, which replaced the map's. The stub was then judged by the second fire, by which it had expired.

**Fix.** After an accepted loss, a log that lacks some of the map's epochs starts from the map's list. That covers a survivor that was long away too.

**Cost.** Such a survivor vouches for no mail, so senders repeat what it still has. The leader stores none of that twice.

**Test.** `a_second_fire_neither_hides_the_first_…`, in the simulator's schedules. The survivor's case has no test of its own.
