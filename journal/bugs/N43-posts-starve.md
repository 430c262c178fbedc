# Nobody could post while an admin added people

Status: fixed

**Found by** the tester of groups (a model). With one addition each 1.5 s, urgent posts ran their whole 60 s.

**Cause.** `Stale` counted as a failure, so a post rested for 2 s or more, and by then the record had changed again. On a slow link even a prompt
retry lost that race.

**Fix.** `Stale` is news, and the post follows the new record at once. The swarm also takes a post that names an ancestor of the record in force, if
the posting key is the same, so additions refuse none. Announcements must still name the record in force.

**Test.** `standing::a_post_follows_a_new_record_at_once`, `standing::a_post_on_a_slow_link_is_saved_while_an_admin_adds_people_one_after_another` in
the simulator's tests of groups, seen to fail without the fix. On real processes: `groups/posts_starve_while_admin_adds`.
