# A fleet from one file

## The problem

By the guide, three sites took 82 commands and four files a node, and 200 machines would have taken about 7,000. Nothing installed or upgraded a node's program, while [a new level](one-level.md) needs every node at once. The unit had never run under systemd.

## What was chosen

`swarmpost fleet` reads a TOML inventory, and runs one fixed shell script on each host through the operator's `ssh`. The options below were weighed and not built, unless a figure is given.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The tool | Rust, calling `ssh` | Ansible would add Python to every host, and the hard part is asking the directory who may stop, which it could only do by calling us. An SSH library would lose the operator's jump hosts, agent and known hosts. |
| The file | TOML, with an inline table for each host | CSV has no place for defaults, and has dialects to guess. TOML's parser gives each value's place, so errors name their line for nothing. |
| Resuming | Every run surveys the hosts and the roster | A file of progress is one more state, and is wrong after a reinstall, a restore or a second operator. |
| What a node runs | `/proc/PID/exe`, compared with the installed file | A version from the status cannot tell two builds apart, and is not there while the directory is at another level. |
| Which program | The running one, or another build of its release | The command must speak the level that it starts. Hosts with a later release stop it, so an old laptop cannot downgrade a fleet. |
| Duties at the founding | The first file has no relays, and they are admitted by duty | A new field in the network file. Its first relays are dealt their duties in turn. |
| When an upgrade stops | Unless the status is Healthy, with `--despite KIND` | "No worse than at the start" lets a second run take the first one's damage for normal. |
| A deleted line | Retires the host, with `--yes` | Without that, a file that was cut short would retire hosts for good. |
| A host that is down | Stops the run, unless it is skipped | Going on silently would leave it out of a new level unnoticed. |

Nodes are matched by what is on the host, not by their folders' names. That gave the take-over of a network made by hand with no code of its own, and the test of a new level uses it.

## Figures

The static release program ran on 30 hosts with 35 nodes and 960 shards, each host a set of namespaces with its own sshd and systemd. All shared four cores of a machine whose load was 100 to 130, with files in memory and no delay on links. So these are upper bounds for the commands' own work, and say nothing of uploads: each host is sent 55 MB.

| Task | Target | Three runs |
|---|---|---|
| Bare hosts to a healthy network, an invite and a backup, in five commands (`by_hand/thirty_hosts.py`) | 120 s | 20.6, 22.8 and 20.8 s |
| Another build on all 30, under mail | | 22.5, 21.6 and 22.3 s |
| The longest gap between rounds of saved sends in that upgrade | | 2.0, 1.9 and 1.4 s |
| From 0.6.0 to this level on 12 hosts, until mail is saved (`upgrade_to_a_new_level.py --control`) | 60 s | 5.7, 6.3 and 6.7 s |

The last counts from the command's start. With a kill among the restarts and a debug build it was 10 to 16 s, and 38 s when six such fleets shared the four cores. The static program was built before the last changes to the health check. No run lost a message or showed one twice. Of 18 ways of saving the example file, 15 read the same, and the rest are refused: lone carriage returns, a Markdown fence, and an empty file.

## What went wrong

- **Real systemd was expected not to run in namespaces.** It boots in 50 ms, given an overlay root, a cgroup and a unit path without the machine's own units. `PrivateDevices=` failed until the host had real device nodes and a `devpts`. The unit itself needed no change, but for finding the program in either of two places.
- **Asking a running node for its level raced with its restart.** systemd gives out a process before it has become the node, and an ending one has no program. The script now opens the program once, and counts systemd's own as not running.
- **The exception to the health check was wrong twice.** A host that only a restart can mend must not wait for a healthy status. At first any host that was out qualified, so a bad build could spread through the nodes that it had cut off. Then only hosts that were out at the start did, and a host that had just changed address hung the run in 8 of 9 tries: the directory notices that some seconds later, and the node goes on reporting meanwhile. A new address now qualifies whenever it is noticed.
- **A directory node restored from its key has no card,** so it looked gone, and `--yes` would have retired it. Such a folder is now known by its address.
- **The page first blamed the survivors.** With three of six members off, the others are not current either, so it named all six hosts. It now names the silent ones if there are any.

## Not done

Nothing has run on separate machines, or with more than 30 hosts. The health check sees what the directory sees, so a build that breaks only the workers' side of a guard would pass it. A host cannot be renamed by the file, and most of the directory cannot be renumbered by it. There is no static build for ARM.
