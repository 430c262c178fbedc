# N6005: a large group's followers wait behind its swarm's full uplinks

Status: open

**Found by** the tester of storms (a model).

**How it showed.** A crowd read one group while that swarm's members had 4 Mbit/s each. Connected followers had posts up to 37 s late, and sends took up to 17 s. This is [K30](K30-hot-group-posts-late.md) on one machine, in spite of the fixes of [N4820](N4820-followers-lose-a-hot-member.md).

**Cause.** One swarm serves all of a group's readers. Which queue holds the posts up has not been traced. By reading, a stream that stalls at a member after its first frame gets no word to wait.

**Fix to try.** Send that word from the member, sealed. A middle must not send it, since the guard would learn that the read is for a busy swarm. See [full links](../decisions/relays/full-links.md). No fix has been tried for this bug itself.

**Test.** `regressions/trials/storms/hot_swarm_makes_followers_late` shows it. It passed once after the fix of [N6001](N6001-full-middles-serve-nobody.md), on a less busy machine. One run does not show that the bug is gone.
