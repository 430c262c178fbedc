# Tracing the failures that refused a day's work

**The problem.** A run of CI failed three scripts, and earlier runs had failed [four more](stages-side-by-side.md#runs). All had been put down to load. For four of them that was wrong.

**How to find one.** Run 12 to 18 copies of a script on one core, with `taskset`. That reorders events within seconds, and leaves the other cores alone.

| test | cause | shown by | fix |
|---|---|---|---|
| `dns_name_never_tried` | The kit had the system choose a free TCP port, closed it, and started a relay there. Any worker on the machine could hold that port for UDP. The relay would end, and a node that is away leaves a network healthy but never ready | With 8,000 UDP ports held in a namespace, the old script failed with CI's words after 97 s, where CI had 95. The new one passed | `spare_address` counts ports below the system's range, on a loopback address of its own. Two more scripts chose ports in the old way |
| `systemd_is_told` | **The product's:** [N4620](../../bugs/N4620-systemd-is-told-too-early.md) | Pausing the other members for 2 s | See there |
| `deleted_text_stays_in_free_blocks` | A command returns once its home's owner has closed the store, which is before that process has ended | Reading the code | It syncs the file system, and unmounts lazily, as every script now does |
| `used_id_blocks_move_posts` | Its set-up wanted exit 3 for posts to a closed group. If the news of the closure comes while they are on their way, the device gives up their other route. They are then rightly unknown | 23 of 42 runs, with 14 on one core | It requires that both wait because "the group is closed" |
| `a_network_starts_from_its_directory_…` | Starvation. It founds the default 960 shards, so five members each create 960 logs at once. With eight such networks on one core, a member ran for 1 s and waited for 68, and the directory kept changing leaders | 36 of 36 runs, with 8 or 14 on one core | None. It has failed only beside eight builds |
| `invite_serves_only_ipv4` | Not found | It passed 8 of 8, with its 53 nodes four times on one core | None |

**Wrong guess.** A network that does not settle was taken for a fault of gathering leaders. That needs three swarms, and the script has one.

**Failures now say why.** `network status --wait` names the nodes and shards that it still waited for. A script that fails prints the status's findings, the nodes' last warnings, and the error with which any node ended.

## Runs

Each ran beside eight developers' builds, at loads of about 30 to 310.

| program | scripts | result |
|---|---|---|
| `a1a3f176` | 544 untimed, 12 at once | 540 passed. Three lacked the example that they run, and the new `systemd_is_told` failed, as it should on that program |
| The same, with N4620 fixed | 62 timed, 8 at once | All passed |
| `aa02c540` | 549 untimed, 20 at once, beside 62 timed, 6 at once | All passed |
| The same | Three of the mended scripts and five of their kind, six times each, 24 at once on two cores | All passed |

The timed scripts passed twice at loads like those of CI, or higher, so the order and niceness of the stages stay as they are. The Rust tests, the audit and the browsers were not searched.

**Left.** A post whose refusal crosses the news of its group's closure stays unknown. Sending it by its other route would settle that, but the device no longer sends what may be sealed for somebody who is out. That cause was read from the code, and not traced in a run.

## A run beside eight builds
At loads of 340 to 500, on `44dc9c3a`, a run was stopped after 147 scripts. Seven of those had failed or given no verdict, nearly all by a set-up's time running out, and they were not traced.
The page's test of copying an address missed the word "Copied", which stands for only a moment. The page now notes that word itself, and the test reads the note.

## A survivor that never had the mail
A cold run on `4a63d31d` failed one script, `known/second_returning_member_revives_expired_mail`, with "the mail was not handed over". That reads like a loss, and is not [N4600's symptom](../../bugs/N4600-hand-over-did-not-end.md).

The script kills all five members as soon as a send is saved, wipes three, and expects one named survivor to have the mail. But a send is saved once any three have it.
In 301 runs of its first part on crowded cores, that survivor's log was behind in 11. The mail was missing once, in a run in which the survivor was three entries behind. It came in all 290 runs in which the survivor was level.

Ten scripts made that assumption. They now wait until every member has the whole log before they kill any, and their verdicts are unchanged. Nobody else has read that edit.
