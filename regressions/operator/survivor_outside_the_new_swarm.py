"""If the founder dies in the refill after `accept-loss`, every shard goes on from the other survivor, even one that is on its
way to a swarm without that survivor. Promises: O11, B6. Control: too few nodes are admitted for a second swarm."""

from fleet import found, settle
from local_network import CONTROL
from refill import admit, begin_refill, lose, mend_and_judge

readers, founder, _ = begin_refill(found()[2], newcomers=3 if CONTROL else 10)
lose([founder])
admit(["u"])
# Time for the survivor to take its logs back.
settle("15s")
mend_and_judge(readers)
