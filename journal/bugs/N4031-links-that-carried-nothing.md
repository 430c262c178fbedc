# N4031 to N4033: three kinds of link carried no mail

Status: fixed

Found by testers (models). Each script in `regressions/links` said wrong before its fix.

| | cause | fix | script |
|---|---|---|---|
| N4031 | An invite listed the guards with the lowest numbers, whatever their addresses | Each next guard is first one that adds an IP version, and then one in a new site | `invite_serves_only_ipv4` |
| N4032 | The map has IPv4 addresses, which a network with NAT64 does not route | With no route to any of a guard's addresses, the device finds the translator's prefix by RFC 7050, and dials through that | `no_link_behind_nat64` |
| N4033 | A name's addresses were tried one after another, each for as long as the kernel waits | Each gets a quarter of a second's head start | `dead_records_stop_recovery` |

**Guards are still drawn without regard to IP version.** Drawing one with IPv6 for every worker would put everybody on the few that have it. So a device with only IPv6 finds its guards among strangers, and one that adds a version comes in the fourth round of knocks. Coming first, it would take every worker whose guards had failed.

**The name is no way round NAT64.** It leads to any guard, of either duty, and only by TCP. Translating the map's addresses keeps the worker's own guards and QUIC, and needs no name.
