# Joining two lines of a group's records

## Problem
After a loss, an admin who missed the lost records can make others in their place. `fork.rs` compared the two member lists, guessed which wishes would
turn one into the other, and queued those as ordinary intents. It had grown four kinds of guess (wishes, endings, returns and amends), and a fifth
routine for a former admin's fork. Of the journal's 406 bugs, 72 came from recovering groups and lists (model-labelled). What it still got wrong:

- A lost removal that met any later addition was only *held*. The removed person stayed in until its admin answered.
- To overtake an admin who had seen only an addition, it added the person and removed them again.
- It ran once, when the fork was first seen. A member whom the lost records had made an admin forgot their own lost changes at that moment.
- A finished leave became a new one, and so waited for its author to vouch in a group that they had left.

## Two admins who remove each other
[`models/rival_admins.py`](../../experiments/models/rival_admins.py) was written first. It takes three admins, a member and an outsider, and every pair of lines of one or two
changes: 149,769 stories. Each figure counts stories.

| rule | no admin is left | a lost removal is undone | an ousted admin has a say | a sound admin is put out |
|---|---|---|---|---|
| Every removal wins | 6,528 | 0 | 49,536 | 31,284 |
| Mutual removals cancel | 1,392 | 16,728 | 49,638 | 17,772 |
| The longer serving wins | 1,776 | 8,404 | 44,985 | 24,481 |
| Each line voids those whom the other ousted | 0 | 37,674 | 21,477 | 9,066 |
| The swarm's line judges the lost one | 0 | 37,362 | 51,216 | 36,906 |
| **The lost line judges the swarm's** | 0 | 0 | 0 | 0 |

The last row's last two zeros follow from how those columns are defined. The finding is the first row. "A removal wins" was the plan, and by itself it lets any
admin who was ever removed take the others with them after a restore. The two lines are not really concurrent: the lost one ended before the other began.

## Options
| question | option | why, or why not |
|---|---|---|
| Where is the set of events? | A new log in the record | It grows for ever, and 0.4.0 could not change such a group |
| | **The steps that records already have, and on each device those that the record lacks** | No new format. The key tree holds the result, so it also names those whom a step had no room for |
| How is a merged step known? | By a hash of its wish, as before | Two admins who saw different amounts make different wishes |
| | **By a hash of its record's ID, listed among the merging record's intents** | Whoever saw less finds all of theirs listed, and does nothing |
| Who merges? | Queued intents | They were held, overtaken and inherited like a person's, and each of those needed an exception |
| | **A record of its own, before any intent** | |
| Which steps are signed? | Only after a declared loss, as before | An undeclared one left nothing to tell a sound admin's addition from a forgery |
| | **All** | A removal from 20,000 grew from 1,451 to 1,535 B, and a reader's answer from 1,436 to 1,520 |

## What failed
The property tests run on real records: any order of devices that saw any amounts must give what the fullest gives at once.

- *Whoever has removed somebody too, and then adds them, does so knowingly.* That rule undid a removal at the 363rd case. A former admin removed X in the fork. A device that knew only
  of the former admin's ousting added X back. A device that also knew of X's real removal took that for a knowing addition. So a merge's own events count for nothing to a device that knows what it merged,
  and that device sifts the steps before it again.
- An admin who was removed and added again was removed once more, since the end of their office was written as the event that had caused it. 256 random cases missed that, and a plain test of 151 steps found it.
- Once devices resent lost notices, an old leave beat its leaver's lost return. Taking the two lines' leaves for one event cured that, but a real leave after the loss names the same membership, and would be undone. So leaves are not resent that way.
- The first run of the simulator's 138 tests failed two that had expected a question about the lost removal. It now wins unasked.

## What is left
A former admin's removal of an ordinary member is void too, as it would have been without the loss. They are told only that they are out.
If the swarm's line removed over 200 people at once, or no longer lists the fork, a lost addition is put to its admin as a question.

## Size
The aim was to end below the 7,953 lines of `swarmpost-group/src` and `swarmpost-mail`'s `groups`. They have about 9,250. The guess that a union would be shorter than the guessing was wrong:
`merge.rs` and `bridge.rs` have 480 lines for `fork.rs`'s 294. The rule itself is seven of those. The rest reads events out of records that name only 200 people, forget old steps, and may be unsigned.
About 1,090 lines there are now the account's state, with contacts and blocks. Reading what earlier releases stored took 170 more, and the claim, held posts, first posts and mirrors are new work.
Vouching could not go, since a restore of every node takes the mirrors too.

## A group of 60,000
The first try had sent 5.7 MB of its 14 MB record after a minute. Each of its 400 pieces read the whole archive, and cut and hashed the whole upload again. The pieces now stay in memory between requests,
and on a far busier machine the record and 14,000 invitations were saved in that minute.

## Checked
- Stories 600,000 to 601,099, of the 25,000 that were wanted. Two failed. In 600,240 a sender proved an undeclared restore, and the story had no admin vouch. With the story mended, it and 600,303 pass.
- Four loads of teams on real processes made 1,418 changes, through two restores and a lost swarm. One post stayed held: the load answered a question only with a `confirm` that its author could no longer give.
- `regressions/groups/locked_out_after_redo` once reached no verdict, in five runs, since the admin's post was not saved. The cause was not found.

## A promotion of somebody whom the lost line put out

The property test found merges that did not commute. The lost line demoted an admin, and a member then left. The swarm's line promoted that member, who removed another.
A device that knew the whole lost line gave them no say, and so undid the removal. One that knew only the demotion let it stand.

A promotion that an admin in good standing has signed now gives a say, though the leave still ends the membership. With that, the failing case and 16,384 new ones pass.

A second reading found the rule sound, and wider than it looks. Somebody whom the lost line *removed*, and whom an unaware admin then promoted, can add a person who stays. That was so already whenever the lost line kept the admin key,
and the other choice does not commute. The addition is shown under their name. The protocol's text now has the exception.
The property tests drew new cases in each run, so CI could fail by luck. They now have a fixed seed and as many cases; `PROPTEST_RNG_SEED` draws others.
