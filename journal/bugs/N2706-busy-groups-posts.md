# N2706: a hand-over discarded the posts of a group that had changed over 64 times

Status: fixed

**Ended in 0.7.0** as to time, by [one date](../decisions/storage/one-date.md): keys are kept for as long as a hand-over is possible. A post whose keys were dropped comes only from its author, which the promises say. The rest of this entry is from before that.

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** A post was saved, and 70 people joined. A member that returned after a loss handed over a text, but not the post. Its author could still send it again.

**Cause.** A record lists its ancestors, with their keys, back to the oldest post that the swarm holds, or else the last 64. After the loss the swarm held none, so the admin's next record dropped the rest. The leader then took the post's record for a rival.

**Fix.** For 90 days after a loss, a shard answers as if it held a post under every ancestor that the record lists, up to 1 MiB of them. No format changes, and the admin's program needs no change.

| option | outcome |
|---|---|
| Take a post whose posting key is still in force | Built, and the post still did not come. `group vouch` always makes a new key |
| Take every post of an unlisted record | On paper. A reader who was away lacks the key, and the post would [block its author's resend](N2520-late-hand-over-loses-post.md) |
| Keep all history for good | On paper. A record would fill up, and could then remove nobody |
| Keep it for a time, and up to a size | Chosen |

**Cost.** In those 90 days a newcomer to a busy group fetches up to 1 MiB more. They see more of its changes, and get the keys of posts that have expired.

**What is left.** A member that is later than that, a longer history, and a record that is made before the loss is declared or proved.

**Tests.** `a_post_is_handed_over_though_its_group_has_a_new_key_…` in the simulator, and `known/busy_groups_posts_are_not_handed_over`. Both failed without the fix. `open_n2706_…`, in `swarmpost-member`, is expected to fail.
