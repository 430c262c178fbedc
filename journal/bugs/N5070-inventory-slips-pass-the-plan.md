# N5070: four slips in an inventory passed `fleet plan`

Status: fixed

**Found by** a tester (a model), in [a check of the inventory](../checks/courier-and-inventory.md#fleet-plan). No release had the command.

| Slip | What it did | Now |
|---|---|---|
| An `address` that the machine lacks, with the right `ssh` | `apply` installed on every host and made the network, and then failed to start that node. | Refused with its line, and the addresses that the machine has. |
| `port = 22` | The node was to bind sshd's port. | Refused with its line, as is any port on which another program listens. |
| `expect_nodes` of 0, or 6,000,000 | The network would get 12 shards, or 65,536, for good. | 1 to 25,000. A new network must also expect a quarter of the storage nodes that it lists. |
| A lost `[site.…]` heading | Its hosts joined the site above. On a running network `apply` would record that without asking. | The plan counts each site's hosts. On a running network, a site that would vanish into another needs `--yes`. |

**Cause.** The survey of a host did not ask for its addresses or sockets, and nothing judged a size or showed a site.

**Choices.** A list of forbidden ports would miss a web server on 443, and forbid a free port, so the host is asked. Passing over a taken port would put a node where no firewall expects it.
A lost heading in a new network's file cannot be told from a fleet with fewer sites, which is allowed, so it is shown and not refused. A renamed site needs no consent.

**Limits.** A host without `ip` and `ss` is not checked. A node whose own settings have `listen` may keep an address that its host lacks, as behind a gateway.

**Tests.** `regressions/fleet/slips_name_their_line.py`, which fails at its first slip without the fix, and the unit tests in `fleet/inventory.rs`.
