# N2785: a colleague's former name still passed to others

Status: fixed

**Found by** the tester of the fixes to workers' programs (a model), on real processes.

**How it showed.** After [N2720](N2720-used-name-passes-to-a-newcomer.md)'s fix, the name still led to a newcomer who had it as an ID, or whom a restored registrar had imported. It also led to a team on the registrar's device, and to a group on a newly linked one.

**Cause.** Only a device that saw the change knew the former name, and only other names were compared with it.

**Fix.** The book keeps former names, in what was a slot's padding. IDs and the registrar's teams are checked against them. A new field was rejected, since 0.5.0 could then read no such slot. So was a made-up revoked row for each, which every list and count would have had to skip.

**Cost.** A slot keeps 1 KiB of them. A registrar on 0.5.0 drops them, and so does a swarm that loses the book. Devices that have heard of them keep them.

**Test.** `regressions/groups/former_name_passes_on`.
