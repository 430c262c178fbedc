# A new operator and coordinator follow their guides

A tester (a model) who had written none of the code or the manual ran the guides' commands on a release build of the unreleased 0.7.0, from before the fix below. The hosts were those of `regressions/fleet`: namespaces on one machine, each with a real sshd and systemd.
No mail was lost, and no answer was wrong. Only a few messages were sent, so this was no test under load.

## What was played

| Guide | Steps |
|---|---|
| Operator's guide, on the example inventory's 15 hosts | Plan, apply (26 s), check, back up and verify. The status, the monitor and its key. Settings, a new pass and a new operator's key. Replacing a storage host. Turning metrics on, which restarts a site at a time. |
| Runbooks and sites | A seized relay. A seized host with storage and a directory node. A site that loses power, is declared lost, and returns. |
| Recovery | A directory node from the backup. The operator's folder from the backup, and from the key alone. Four of six disks gone, and the loss accepted. Every node restored from copied files. All data gone, and `start-over`. |
| By hand, as processes on loopback, with the fix | Founding, adding, restarting and retiring nodes. Replacing a directory node, and `renumber`. Two of three directory disks gone, and that loss accepted. Every node moved, and `resume`. |
| Staff and roll calls, on `local up` | Enrolling, a second use of an invite, posters, revoking, reinstating, replacing, and vouching after a restore. Starting, answering, reminding, correcting and closing a roll call. |

**Not played:** the Debian package, Prometheus and its alerts, failing or full disks, the loss of most signers, restores from disk images, a registrar's passphrase, and the chat page.
Upgrades ran only as the scripts in `regressions/fleet` run them.

## Where the tester stumbled

| The guide said | What happened | Now |
|---|---|---|
| To accept a loss, first add replacements. | `fleet apply` admits them, and then waits for the swarm until `--wait` ends, ten minutes by default. It exits with 6. | The step says so, and retiring the lost nodes is a step of its own. |
| The runbooks said to admit and retire nodes by hand. | The guide had set the network up from an inventory, which `fleet apply` follows. | The runbooks begin with how to start, add and retire nodes. |
| Set each node's `metrics`. | With the example inventory, the monitor's list of targets is empty. | The page names `metrics = true` and the ports. |
| Nothing about UDP buffers in the set-up. | The first status of a new network asks for two kernel settings and a restart. | They are among what a host needs. |
| After `replace-key`, run `pass revoke 1`. | After an earlier rotation, that prints "Pass 1 is revoked" and leaves pass 2, which the old key can work out. | List the passes, and revoke each earlier one. |
| If all data is gone, start the nodes. | `local up` waits for two minutes, fails, and stops them. Under systemd the steps work. | A trial network is made anew. |
| Import the spreadsheet again. | The import needs `--invites` every time, except in a dry run. | Both commands are shown. |
| `roll-call safe` | It is refused until the order has been fetched. | `fetch` comes first. |
| The registrar's `sync` admits workers. | It does, but prints only "Sent 0 and received 0". | The step says to look at `staff list`. |

The inventory's slips are [N5070](../bugs/N5070-inventory-slips-pass-the-plan.md). Of 18 other ways to save the example, 15 read the same, a BOM and CRLF among them. Bare carriage returns, a Markdown fence and an empty file are refused.

## The budget

`docs/operator` went from 13,128 words to 12,235, by `wc -w`, and so **misses its budget of 8,000**. The status's four tables became one. Four sections on seizures became one runbook, and alerts with one remedy now point to it.
The guide itself fell from 3,239 words to 2,423, and has only set-up and routine work.

What is left is seldom said twice. Moving `placement.md`, the sizing figures and the tables of settings elsewhere would take off about 3,000 words, but those parts of the manual [are over their budgets too](../decisions/testing/readable-manual.md), so they stayed.
