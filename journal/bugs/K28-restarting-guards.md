# With restarting guards a follower overspent, and then waited

Status: fixed

**Known** from the story `budget_with_restarting_guards`. A follower of 60 groups spent 464 kB in a minute, and a device on TCP then waited 110 s for its mail.

**Cause.** The wait was [the budget's debt](N49-budget-runs-into-debt.md). The bytes are the subscriptions that each new link needs.

**Fix.** An empty budget lends a follower a dial every 3.9 s, and in the story all devices now read again within 3 s. Once two links in a row have ended within 4 s, groups wait until 3.4 s after the last cut,
and go without a spare route. With a cut every 3 s, 60 groups then keep to the budget, at 279 kB in the first minute.
They also go without a spare once two links in a row have lasted under 20 s. With a restart every 4 s, that took the simulator's minute from 816 to 675 kB. A group's lost read then waits for the worker's own timer.

**The rest.** The story's follower of 60 groups then spent 848 kB. A guard that is killed says nothing, so the follower learned of it after 4.1 s, and had to ask for every group at once.
We wrongly concluded that both promises could not hold. What the follower lacked was the time of the last loss, and the next guard knows it: one that has run for under 4 s now says so.
From the third loss in a row, groups wait until that guard has run for 3.65 s. One request for several groups was not built, since it would tell a member which groups share a reader.

That alone changed nothing in the simulator, where each link had died unnoticed just before its groups were asked for. They now wait for the answer to a probe as well.
On real processes `fetch --follow` undid it, by [fetching again after each lost link](../decisions/link/obstacles.md#what-went-wrong-on-the-way).

The simulator's minute went from 669 to 212 kB. In three runs of the story the follower spent 186 to 232 kB, and the devices without groups 179 to 213. All read again within 4 s.
Guards that restart every 4 to 20 s still cost the groups each time, as part of [N520](N520-loans-pass-the-budget.md).

**Tests.** `reaching::resuming::a_follower_of_many_groups_…` and `groups_cost_little_…` in the simulator, and the story.
