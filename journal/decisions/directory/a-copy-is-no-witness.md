# A copy is no witness

## The problem

A rebooted swarm asks most signers how far it had got, and stops if it lacks that entry. If the signers were restored with it, they agree with it. The network then served the backup, and a device that was signed out since read mail (K4, N1804).
It did so even if one directory node had kept its disk, as long as that node started late (N4013): two restored signers are a majority.

The earlier proofs that this was a limit assumed that no node can tell a restore from a power cut. That is true only of images. A file that `cp`, `tar` or `rsync` puts back has a new time of birth.

## The rule

`progress` holds its own time of birth. It is replaced whole at each write, so a backup that is unpacked over the folder, into the same inode, is caught too.
A node whose file is a copy, or is missing, witnesses no shard. A shard without watermarks needs most signers to be its witnesses.

| A node becomes a witness when | Why that is enough |
|---|---|
| it hears the shard's leader | No shard has a leader in a restored state |
| a directory node that heard the leader, and has run since, says so | That node's memory was not restored |
| most signers' originals say so | They could have confirmed the shard themselves |
| the operator runs `new-history`, `resume` or `accept-loss` | That is the word that was awaited |
| the network is not founded yet | There is no mail |

The set is stored in the same file, so a copy does not become an original by writing it again.

## Options

| Option | Why not |
|---|---|
| A copy answers no `Confirm` at all | The status would say only that the directory is silent. And the one original could not have the shard called stranded, so `accept-loss` would have had nothing to accept |
| One flag for the node, cleared by any running member | One swarm that kept running would vouch for another that was restored |
| Catch up from any one original | That one may have been off since before the backup |
| A marker file that is written once | It survives a backup that is unpacked over the folder |
| Count every rebooted directory node as a copy | It catches images, but a power cut would need a command |
| The monitor as a witness | It cannot tell its own downtime from the network's |
| Members that know their own files to be originals need no witness | It would spare `resume` when only the directory was replaced. But images of the members would then be served beside a copied directory, and every member would rewrite a marker as mail comes |
| A `backup` command that marks its output | Every other tool misses it |

## What it costs

- Nothing at a power cut, and one `stat` with each write of `progress`, which is at most once a second.
- Moving every node at once takes `network resume`. So does a power cut in which most directory nodes also lose their disks.
- `new-history` waits for every directory node, or for `declare-lost`.
- About 230 lines of logic. None were removed: devices still detect undeclared losses, since images, and backups by earlier releases, are served as before.

## What went wrong on the way

- `local up` waited 90 s for a copied network to serve, and then stopped it, so nobody could run `new-history`. It now leaves the nodes running, and says what to run.
- The scripts' kits first restored images by default. That kept every old verdict, but a new script that meant to copy files then showed the old bug.

## Tests

The simulator's `schedules::copies` draws which directory node keeps its disk, whether it was off, and how often the copies reboot. Nothing may be served before the operator speaks, and a power cut must need nobody.
With the comparison of births taken out, the first restore is served, and two of its four tests fail.
`regressions/known/restored_majority_outruns_witness` and `moved_network_resumes` use real files.

Tests of undeclared losses used to restore by copying. They now keep `progress` by a hard link, which is what an image does, so their verdicts are unchanged. Scripts that run `new-history` at once still restore files.
