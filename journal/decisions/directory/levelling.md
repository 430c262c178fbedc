# Levelling by bytes, and a burnt site's repair

## Problem
The planner kept each swarm's count of shards within a quarter of the mean, and levelled bytes only inside that. With 960 shards on 300 swarms, a swarm could never have fewer than three, however heavy.
A model of `fleet.toml`'s skew gave the fullest swarm 39 GB against a mean of 25, and 54 to 58 GB if owners drop their mail.

## Options
| option | verdict |
|---|---|
| Split shards | Not built. A split cannot divide a mailbox, and one mailbox is most of the excess |
| One measure for both, as bytes plus a fixed amount for each shard | Rejected on paper. A swarm that has not reported has no bytes, and would be filled at once |
| **Counts while swarms hold under 4 GB, and then bytes alone** | Chosen. Only a swarm with few shards and few bytes is filled at once. A heavy one is relieved by one move or swap at a time |

A move never takes its receiver past the bound, so the sum of all excesses falls and nothing goes back and forth. On half-full disks a mailbox is [held to twice its quota](../storage/quota.md#dropped-mail), or no rule could work.

## Figures
`on_the_fleets_skew_…`, in the planner's tests, fills 300 swarms day by day, with at most 10 GB in a mailbox.

| shards, and seeds | fullest over mean | shards moved in 14 days | after a tenth more nodes |
|---|---|---|---|
| 960, one, by the old rule | 1.38 | 12 | 1.37 |
| 960, four | 1.22 to 1.25 | 43 to 55 | 1.17 to 1.18 |
| 3,600, two | 1.21 to 1.24 | 55 to 61 | 1.06 |

## A burnt site
`a_burnt_site_of_the_full_fleet_…` plans for 1,800 nodes with 8 TB in equal shards.

| sites | swarms left | fullest, GB | copied, TB |
|---|---|---|---|
| 3 | 200 | 39 | 29.7 |
| 4 | 270 | 31 | 8.8 |
| 5 | 288 | 28 | 2.9 |
| 6 or 9 | 300 | 26 | 0 |

On the way, a member of a dissolved swarm holds its old shards and its new ones. A move starts only if its disk has room, but [that was counted for each node](../../bugs/N4361-shared-disk-counted-many-times.md), and not for each disk.
With that mended, the directory's tests repair three, four and five sites of 20 nodes each on the advised disks, and no disk overflows even if every copy ends before any deletion.
The copies are gentle by the [disks' own pace](../storage/shared-disks.md), so the directory needed no new limit.
