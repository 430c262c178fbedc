# Upgrading from 0.4.0, by the changelog

## Problem
The audit's `rolling_upgrade` has one swarm, takes its nodes in any order and kills no migration. `upgrade_under_load` kills them, but CI starts it from 0.3.0.
The archives of old data have no traffic. So nothing had followed the changelog's steps, on enough swarms for mirrors, up to the naming of sites. Nor had anything compared the two releases' answers to the same commands.

## What was run
All of it ran on real processes, at load averages of 80 to 350. No run lost, repeated or reordered a message.

| check | size | wrong |
|---|---|---|
| [`by_the_changelog.py`](upgrade-check/by_the_changelog.py): 30 nodes, three swarms | 1,151 sends and 211 kills; at `b968aefa`, 1,089 and 211 | nothing |
| `upgrade_under_load --from` 0.1.0, 0.2.0, 0.3.0 and 0.4.0 | 368, 638, 431 and 556 sends; about 100 kills each | nothing |
| The same, from a build of this release near `581b612f` to `b968aefa` | 580 sends, 90 kills | nothing |
| Seven archived homes, of all four releases and one locked, killed at every third write, sync or rename of their first opening | 824 kills, each on a fresh copy | nothing: status, history, outbox, groups and `repair` answer as after no kill |
| One session of commands from 0.4.0's manual, with exit codes and JSON compared field by field: 0.4.0 alone, this release alone, and a worker of 0.4.0 on new nodes | 186 commands | the two below |

The first script has a group, files, queued mail, a locked home, a block, an eviction, a revoked pass and a monitor's key. One worker sleeps through it all. An admin on 0.4.0 removes and adds people beside one who
has upgraded, and a second device never upgrades. It ends with sites, a power cut and a restore of every account.
It is not in CI, since it takes nearly three minutes and 30 nodes. Run it as `regressions/run` would, with `regressions/operator` on `PYTHONPATH` too.

## What it found
**`send --file PATH WHO TEXT` exited with 2.** That is the order which `--help` shows. `--file` had come to take several paths, and so took the address as well.

| option | why not |
|---|---|
| One path for `--file`, and `--files` for several | `--file *.csv` with two matches would again send the second name as a text |
| Refuse two words after `--file` unless a text is given | It breaks both that use and 0.4.0's |
| **Several paths only after the address** | Chosen. The line is first read by 0.4.0's grammar, and that reading stands if `--file` comes first |

**A text after `--file PATH` that names a file now sends that file.** `--file "$f" "$f"` is again a file with its path as its text, since no pattern gives one path twice.
Any other such text cannot be told from a second match. The changelog now says so, and scripts that give `--`, as 0.4.0's manual asks, are safe.

The other differences were the status's line about sites, a home that `SWARMPOST_PASSPHRASE_FILE` now locks, and a send just after a pass is revoked, whose state is `unknown` where it was `queued`. Its exit code is the same.
A kill can leave a `.tmp` file in the operator's folder. A second copy of that folder signs its own facts, and its first status says that it gave them to the directory.

## Wrong guesses
- The first run reported 39 wrong files and an evicted node that was back. Both were the script's errors: a locked home writes no file unasked, and `admit` passes over an evicted card with exit code 0.
- An earlier release's tag has no date, so its mail was expected to lose its sender's name at a sign-out. Members use their calendar for those.

## Not run
The systemd unit, `modprobe` and the alerts; a Rust program of 0.4.0 against the new library; a power cut, as against a kill, inside a migration; the upgrade of a deep store.
