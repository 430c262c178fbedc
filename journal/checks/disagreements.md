# Where the manual disagreed with itself

A model that listed every promise in the documents found 15 pairs that could not both hold. A plain slip was corrected. Otherwise the stronger promise
stays and the system was to be fixed, unless that could lose mail.

| | the two sides | settled |
|---|---|---|
| D1 | No node can know both ends; a member can guess a sender from timing | It is the open bug K34. The README says that no node is told, and what one can guess |
| D2 | Followers have 5 s; they had 90 s after a swarm's outage | The 5 s stays. See K29 |
| D3 | A resend changes nothing; it is stored again after expiry | The words changed. If the first copy expired unread, the resend is the only one that its reader will get, and dropping it would lose a message that was called saved |
| D4 | Three members are enough; a quorum can be four or five | The words changed. Three of seven can be cut off from the other four, which go on too, and three that have rebooted may all have old disks. Either would acknowledge mail that is then overwritten |
| D5 | Old disks are safe to start on; three can lose mail | The words changed. Mail is saved on three, so three old disks can be all the copies that there were. Since K4's fix the shard then stops, unless the directory is as old |
| D6 | `accept-loss` is safe to repeat; a second run gives entries up | Since K1's fix it gives up nothing that a running node holds. The guide no longer calls it safe to repeat, since giving up is its purpose |
| D7 | A seized node holds 15 days; expired mail stays for twice the retention, and `set-aside` for good | The words changed. A segment is deleted whole, so deleting it sooner takes live mail with it, and a log that was set aside can be the only copy |
| D8 | Exit 3 means not carried out; `drop` exits 3 after dropping some, and `sync` 4 for a refused invitation | The table of exit codes says so. Scripts rely on both, and a `drop` that did nothing at all would let a stranger's message keep a mailbox full (K33) |
| D9 | `--photo` scales every picture to 1,280 pixels; some are not | A slip in the help |
| D10 | A small message is 8,000 bytes, or 8,064 | The first is what is promised, and the second what fits. The library's page links to it |
| D11 | `local up --nodes` counts all relays, or adds some | A slip in `docs/operator/nodes.md` |
| D12 | A host's nodes never share a swarm; the status has a line for it | They are never put in one. It happens only when a host's name is corrected |
| D13 | A member gives up on a read index after 2 s, or 3 s | Readers get 2 s, and both pages say so |
| D14 | A link has 768 streams, or 512 | A worker opens 512, and the guard allows for those that it has given up |
| D15 | `doctor` says that the network is older; that error is gone | The field guide's row is removed |
