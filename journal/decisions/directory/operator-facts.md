# The operator's decisions, as facts that merge

## The problem

Restores made 76 of the journal's first 406 bugs (model-labelled). The operator's folder had become a second database: `map`, `map-1` and so on, `evicted`, `monitor-keys` and five notes of the status.
`new-history` compared each kept map with the restored one, and replayed each kind of decision by its own rule. Each rule had its own bugs:
an eviction before `new-history` forgot a revocation, a number that was given out twice evicted the wrong node, and a monitor's key came back. Personal invites would have needed another rule.

Settings could only be raised, since two maps do not say which value was chosen later. And until somebody ran `new-history`, revoked passes worked.

## The options

None but the last was built. The rest were dropped on paper, each for a case that an existing test has or now has.

| option | why not |
|---|---|
| Keep a log of requests in the folder, and replay it | Requests name numbers, which a restore gives out again. Two folders' logs have no order |
| Keep all facts in the roster | Every node hashes the roster for each version, and the set grows for good. A whole restore takes it back all the same |
| Order settings by a counter | Eight changes in a lost future beat one that another folder makes after the restore |
| Order them by the clock alone | A fast clock could shorten the retention, which deletes mail |
| Keep facts only in the directory and the folder | A directory that is restored alone takes up the fleet's map, and its older facts then undo that map's settings. 0.4.0 got that right |
| **A set in both, with the six facts behind the settings in the roster too** | Chosen. [The protocol](../../../docs/protocol/facts.md) has the rules |

## Wrong guesses

- **"All that matters is a decision."** The directory chooses a host's duty and ends a retirement, and no command may be running then. So a command also signs what the map shows and the facts do not explain.
  That turned out to be the migration too: an old folder's maps go through the same function.
- **"The roster can be a pure function of the set."** Three members of one swarm may be evicted over a year, and all come back with a backup. Evicting them together loses the mail in that backup, which `new-history` used to do.
  Now that a mere status merges, that could not stay. A merged eviction waits for its node to be replaced, and the status names it.
- **"Every setting should come back."** An operator who shortens the retention by mistake may restore a backup just to get that mail back, and the first status would have deleted it again.
  `later_disk_wins_election` showed that, by the way. A merge now never shortens the retention.
- **"Settings can wait for feature level 2."** After `start-over` the first roster lists a node that has long retired, so the level stays at 1 for half an hour, and the settings stayed lost.
  They now wait only while an older node is reporting.
- **"A fact need never name a number."** A roster keeps no name for a key that has retired. `EvictRetired` lists the retired keys, and the name picks among them.

## A second `new-history`

It began another history, which told workers of a loss and stopped every group. Nothing on a disk can tell a repeat from a second restore, to a backup made after the first run.
So the directory's nodes keep the history's start in memory, and pass it to each other. While one of them has it, the directory has not been restored, and the command changes nothing.
After all of them have stopped together, it begins a history as before.

## What was to be deleted, and stays

Once senders could prove a loss, the status's own signs of a restore were to go: the last map that a folder has seen, and each shard's last entry. Both stay, and no sign was added.

- A worker who holds a lost map ignores the restored network's until `new-history`. If no mail was lost, only the folder's map can prompt that.
- A proof needs a sender who returns. `restore_after_a_member_was_away`, `relays_outlive_a_restore` and `monitor_key_cannot_compare` require the status to tell with none, so no test as strict could replace them.

## Costs

- Each command asks the directory for a digest, the status and the map first. One that finds no directory waits up to a tenth of its timeout longer.
- The program of 0.4.0 cannot change a network whose directory has been upgraded, nor this one a network whose directory has not.
- Facts are kept for good. `network set` signs none for a value that is already decided.

## Tests

`swarmpost-facts/tests/merging.rs` has three folders decide with random clocks, and checks that every backup comes to the same roster.
`crates/swarmpost/tests/operator/facts.rs` runs real nodes. `regressions/operator/folder_of_last_release_is_whole` restores twice under a folder that 0.4.0 wrote.
