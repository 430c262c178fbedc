# N6007: one member that was cut off from its peers made `sync` give up

Status: fixed

**Found by** the tester of links (a model).

**How it showed.** For every mailbox whose shard that member used to lead, `sync` exited 3 and a batch exited 4, with "too few members of the swarm are reachable". The other four were serving.

**Cause.** The first `NoQuorum` marked the mail as refused, and so ended the command before the retry by another member. A first try always goes to the map's leader, so each new process met the same.

**Fix.** `NoQuorum` is one member's word, as `Elsewhere` and `Damaged` are. It counts once the three quick retries, which go to other members, have failed too. Asking a second member would not be enough, since two may be cut off.

**Cost.** If a swarm really has no quorum, its mail is called refused three tries later.

**Test.** `cut_members::mail_is_not_called_refused_while_a_majority_of_its_swarm_serves`, with one and with two members cut off.
