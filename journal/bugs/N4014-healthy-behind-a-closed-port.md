# N4014: the status stayed Healthy after every guard's port was closed

Status: fixed

**Found by** a tester (a model), with a firewall rule on running guards. No mail moved, and the status was Healthy for minutes. Its page also said "Healthy" for 22 s after every node had stopped.

**Cause.** The directory dialled a node's address once for each connection, and a new rule leaves old connections alone. The page kept its last verdict until a look had failed, which takes 20 s.

**Fix.** Directory nodes dial every guard every 3 s. With 200 guards that is 70 handshakes a second for each. Other nodes are not dialled again: mail goes on over their old links, and the loss of those is reported.
The monitor asks the directory whether it is there before it serves the page.

Having the command dial the guards itself was rejected. An operator's machine may reach only the directory, and would never see Healthy. So a port that is closed only to workers still takes `swarmpost check`.

**Tests.** `a_watched_peer_whose_port_closes_is_undiallable_though_its_link_lasts` in `swarmpost-net`, and `regressions/operator/monitor_page`.
