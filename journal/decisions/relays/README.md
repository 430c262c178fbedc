# Relays and privacy

- [The onion format](onion-format.md)
- [Relays and storage nodes are different hosts](roles.md)
- [One duty for each relay host](duties.md)
- [An old middle's replay records](replay-records.md)
- [The curious node](curious-node.md)
- [Links, and the node's loop](links.md)
- [Push-back at relays](push-back.md)
- [Overload that is announced](overload.md)
- [Full links between nodes](full-links.md)
- [Guards on several cores](guard-lanes.md)
- [Appointments at a crowded read guard](appointments.md)
- [A follower on TCP or in a browser passes a crowd](returning-by-tcp.md)
- [Beats: fuller packets at a guard that is behind](beats.md)
- [What a staff waking costs a guard and a hot swarm](staff-storm.md)
- [Failures at a storm's peak](failures-at-the-peak.md)
