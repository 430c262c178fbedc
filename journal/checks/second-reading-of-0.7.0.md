# A second reading of the tests and promises that changed since 0.6.0

**The problem.** The changes of 0.7.0 removed mixed versions and replaced several mechanisms, so many tests changed with them. A test that is replaced must be as strict as before.
A model that wrote none of the changes read the difference from `492bff48` through `0c0be912`. All judgements here are model-labelled.

**The method.** A script picked every hunk that removes a line from a test, a script, the audit, a scenario or CI. Those were read, with the new lines of the promises and the threat model.
Nothing was built or run, so a claim that a test fails without its fix is its author's. New tests were not judged, except the scripts that were ported. Of most deleted scripts only the description was read.

## Looser

| where | what was lost | what would restore it |
|---|---|---|
| `groups/released_*`, `groups/*restore_of_last_release_*`, `groups/spare_of_last_release_vouches`, `operator/folder_of_last_release_is_whole` and the other scripts that moved to 0.6.0 | Their verdicts stand, but their data no longer comes from the release that had the bug | The same verdicts on the archives of 0.2.0 to 0.5.0 |
| `groups/unchecked_authors_are_told`, deleted | No test was found for the event `unchecked`, which `groups/authors.rs` still logs | A test with a large group that has no roll |
| `known/k5_leftover_watermarks`, `known/k5b_foreign_groups_folder`, deleted | They stopped every node for the upgrade, so they mixed no versions. The replica's tests of released logs have both cases, but nobody has recorded that those fail with the fixes undone | Undo each fix once, and record the outcome |
| `audit/story_upgrade.py` | Both stories upgraded from 0.1.0, and one crashed while groups moved to records. The archives' tests move those groups, with no crash | Kills during the first sync on the archive of 0.1.0 |
| `time_for_which_full_disks_keep_mail_from_its_reader_…` | It asserted that senders would not take that mail for expired after a loss. The clock that it read is gone, and nothing took the assertion's place. Frozen swarms have such a test, and full ones do not | Burn the swarm after the 90 s, and assert that the mail goes again |
| `links/woken_follower_posts_to_thief` | Its group's record came from 0.3.0 and took no notes. No test has such a record and a follower that wakes with a dead read link | The same on the archive of 0.3.0 |

### Restored since

These play the old verdicts on stored archives, in the worker's tests `upgrade::shut_out`. They pass, and were not run with the old fixes undone.

| where | what is checked again |
|---|---|
| `known/restore_from_before_upgrade_leaks_posts` | Every node goes back to the archive of 0.4.0. A member finds a loss that it cannot prove, and the removed person reads nothing. The post goes after `new-history` and `group vouch`. One group stands for the script's four, and going on by `group join` is not played |
| `known/restore_from_before_upgrade_is_told` | In that test the status has `claimed_loss` until `new-history` |
| `groups/leaver_of_old_group_reads_on` | A leave and a sign-out on the archive of 0.3.0, with the admin away |

## Promises that became narrower

- **A late hand-over.** In 0.6.0 a node handed its mail over however late it returned. It now stops once the first mail that came back has expired, which is at least a retention after the loss.
  Mail that was waiting at the loss, and whose sender never returns, then stays lost. [The decision](../decisions/storage/one-date.md#hand-over) says so, and names the option that would keep it: remembering each ID that came back.
  The expected failure `open_n2706_…`, for posts "however late their member is", went with that change. The changelog has it under "Changed", and not under "Upgrading".
- **The five seconds** now leave out a device that has been away for two minutes while a guard is crowded, and a follower by TCP who loses its guard then. Before, they were promised and missed.
- **Expired mail** can still come back after a restore, or when a swarm is lost while the directory is down. The promises give the reason.
- **`fetch --after`** still gives a backup's old mail last. The expected failure for N1835 now checks `search` alone, and the promises give the reason.
- **A deleted answer** still goes again with its note and position. Its expected failure was deleted when only the guess at them was mended. The guide to roll calls says so, and the promises do not.

## The lists

- Every line of `regressions/open.toml` has its known issue.
- The README's lesser issues still say that a long text can be shown twice (N3201), whose mechanism is gone. Several more of them have moved from the known issues to the promises or the guide. The README lacks N4268 and N4100.
- N4100's test is reported to fail, and is not marked as an expected failure. Its limits are unchanged.
- Tests named `open_…` remain for K4, K14, K15, K35, K47, N1804, N2101 and N2102, which are now stated limits and have no known issue.
- "Upgrading" does not say that a text no longer goes again without its deleted file, or that the registrar cannot close a team. Its first paragraph has no blank line before it, so it is shown as part of a bullet.

## Mended during the reading

- The promises had an exception for a poster's post to a large `all-staff` with a revoked guest. That group now has a roll, and the exception is gone.
- The merge of two scripts about names had lost the case in which the first restored device only syncs. It is back, for 20 of the 40 workers. Each case had 40 before.
- Three scripts with power cuts had moved to memory, and are on the disk again.
- "Upgrading" now says that a new roll call replaces its caller's earlier ones.

## As strict, or stricter

- **CI** has every stage and check that it had. It builds only 0.6.0. The slow tests that `.ci/quick` leaves out all run in `.ci/run`.
- **No limit of time or bytes was raised, and no seed was swapped** in a test that stayed. `a_lone_text_…` has eight seeds for one, and the monitor's page has 12 s for 90. Two scripts no longer retry their set-up.
- **About 50 scripts restore a disk's image** where they copied files. That keeps their trigger, since a copy now waits for the operator. Their verdicts are the same. The image links the file `progress`, which is sound only while that file is replaced and never written in place.
- **Five slow scripts** were deleted for simulator's tests that exist, and that [were seen to fail](../decisions/testing/fewer-slow-scripts.md) without their fixes.
- **The other deleted tests** mixed versions, or tested names' flags and moves, book notes, served time, or texts without their files. `open_n2503_…` needed a home that no release wrote.
- **The ported scripts.** Three have their originals' verdicts unchanged. `full_mailbox_hides_calls_for_help` sends more short mail, to fill the new reserve too, and keeps its verdict. `restored_majority_outruns_witness` also forbids serving early.
  `skipped_days_age_mail` skips 28 hours of a retention of 24 where it skipped 30 days of 14, and its control must now find the mail. The other bugs' scripts were not ported, and their new tests were not compared.
- **Urgent posts** in a silent staff list now wait for their author's choice, and their tests assert that and then the same five seconds.
- **Changed to match the product:** names that are given once, positions with a decimal point, the state `unreachable` on boards, and K51's mail, which is `unchecked` and still has no name. In Python, a correction whose words are only a number is refused unless the call's number is given too.
