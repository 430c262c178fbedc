# An old middle's replay records

## Problem
At the fleet's load a middle opens 38 million onions in 14 days. Given such a record, a middle's heap went from 3 to 199 MB. It keeps two, since a key is used for 14 days and then kept for 14 more.
Two things made that large. The filters double, so 38 million take the room of 67. And just before a key is erased, the node remembers 28 days of onions, where only 14 are needed.

## Options
| option | memory at 28 days | verdict |
|---|---|---|
| Filters that grow by an eighth | about 240 MB, by arithmetic | It barely meets 250 MB, and false alarms grow with the number of filters |
| The former key's record as a sorted file | about 130 MB, by arithmetic | Returning workers use the former key, so a storm would read a cold disk on the middle's one thread |
| An exact table on disk | the page cache | Every onion dirties a random page, and a torn page forgets old onions |
| Onions that name their time | small | No device's clock may be consulted |
| **Replace a key after four million onions** | **140 MB**, measured | Chosen. The rule existed, for 60 million |

`journal/experiments/old-middle.patch` gives the real keyring 42 days of that load on a real disk, with one onion in 20 for a map that is three days old. The process's greatest heap in each week was 66, 125, 140, 140, 140 and 147 MB.
Its folder had 214, 423, 435, 442, 451 and 465 MB at the weeks' ends. One fresh onion in 12,000 was a false alarm.

A key is still kept for 14 days after the last map that names it, so a map of 14 days works as before. A middle now has about ten keys, and each is erased after 15.5 days and not 28.
Past four million, filters grow by an eighth, so that the onions of old maps do not double a key's memory.

It costs a new key in the map for each middle every day and a half: about 40 a day, beside the 140 of a fleet's other nodes. A snapshot of the filters is written on the node's thread, and now has 13 MB and not 200.
A record from 0.6.0 is read through once at the upgrade, at a quarter of a second for each million onions, and has up to 33 filters until its key goes.
