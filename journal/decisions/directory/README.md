# Operating

- [Planning the end state, and pacing only the way there](placement.md)
- [Placement over sites](sites.md)
- [Levelling by bytes, and a burnt site's repair](levelling.md)
- [Spreading the directory over sites](directory-over-sites.md)
- [Going on by itself when a site fails](site-failures.md)
- [How many shards a new network gets](shard-count.md)
- [Signing the result, and cutting updates from stamps](map-updates.md)
- [What a version of the map costs each node](cost-of-a-map-version.md)
- [Cards' serials, hosts and duties](cards.md)
- [Eviction and retirement](eviction.md)
- [Replacing the operator's key](operator-key.md)
- [One test of health](health.md)
- [Asking the members, afresh](status.md)
- [The operator's decisions, as facts that merge](operator-facts.md)
- [Seven things that a node took for granted](what-nodes-assumed.md)
- [One level of the protocol](one-level.md)
- [A copy is no witness](a-copy-is-no-witness.md)
- [A fleet from one file](fleet-from-one-file.md)
- [Room for a longer retention](room-for-retention.md)
