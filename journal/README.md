# The design journal

The journal has one file for each decision: the problem, the options that were tried with their numbers, and what failed. Figures here are of their day; [the manual](../docs/performance.md) has today's.

| Folder | What it holds |
|---|---|
| [decisions/link](decisions/link/README.md) | The catch-up, and the worker's link to a guard |
| [decisions/device](decisions/device/README.md) | The worker's store, letters, commands and page |
| [decisions/groups](decisions/groups/README.md) | Groups, staff, and a worker's several devices |
| [decisions/relays](decisions/relays/README.md) | Onions, guards, middles and privacy |
| [decisions/storage](decisions/storage/README.md) | Logs, replication, expiry and the members' cost |
| [decisions/directory](decisions/directory/README.md) | The map, placement and the operator's tools |
| [decisions/testing](decisions/testing/README.md) | The lab, the simulator and CI |
| [bugs](bugs/README.md) | One file for each bug, with its cause, its fix and its test |
| [checks](checks/README.md) | Audits by somebody who did not write the code, and the figures of earlier releases |
| [experiments](experiments/) | Designs that lost, as patches, and models |
