# Checking enrolment, signing out and shared blocks from outside

This check, by somebody who wrote none of them, compared what clients sent and got with `docs/promises.md`, `docs/coordinator/staff.md`, the threat model and the changelog.
It ran real processes on loopback for about 28 minutes at 542104f6, on a machine with a load of 80 to 450. It follows [the check of the seams](seams-check.md).

## What did not hold

Each has a script whose control passes. The causes are from reading the code. The last column is from running the script again at 103305dd.

| kind | steps | result | likely cause | then |
|---|---|---|---|---|
| Loss | A phone adds a contact, a block and a group, and syncs. The laptop runs `sign-out` without a sync | All three are gone, for restored devices too | The list moved to the new key without being read again | passes |
| Loss | Somebody adds a colleague to a group, and later signs out. The colleague returns to 1,500 messages | They get neither the group nor its posts, and are not told | The book tells of the move before the invitation is reached, and a notice needs the latest key | a race: fails 1 time of 4 |
| Loss | Two members still run 0.4.0. A seized device without the phrase is revoked, an old member comes to lead, and the thief runs `drop` | The phrase finds no mail, for 5 people of 6 | A lock is taken at any feature level, and 0.4.0 lets the address key drop | not run |
| Leak | A restored registrar imports a file that lacks somebody, before any sync | It is called in force, and the leaver keeps their mailbox and teams | The file was compared with an empty book | passes |
| Leak | Somebody is taken out of a team, and the registrar's home goes back to a backup. They run `sign-out` | They are added again, and read on | Any change to a row applied the home's stale teams | passes |
| Leak | A group is still a request at `sign-out`, and is joined later | The thief reads on after the admin has synced | Admins were told once, at the move | passes |
| Leak | A group's only admin is revoked. A colleague who knows that posts | Exit 0 with no warning, and the revoked device reads it | Only an admin puts anybody out, and no post is held | fails |
| Wrong | A restored device fetches colleagues' files | 21 of 330 are held as a stranger's, and stay held once the names have come. In another run 118 texts were printed as requests | Mail does not wait for the book, and nothing wants the files again | fails |

## What held

| trial | size | checked |
|---|---|---|
| Rolling upgrades, with each of 17 nodes killed and started anew in a random order, under four workers on both programs | 320 sends from 0.4.0, and 759 from 2dba4b99 | All saved, none missing or twice. Then upgraded homes enrolled, signed out, and were revoked and reinstated |
| Three members or five relays paused, three members or every relay killed, and a member emptied. One sender uses TCP only, one's owner is killed in mid upload, and the reader signs out again and again | 2 runs, 24 faults, 1,748 messages, 456 with files | The reader had each once. None of 47 that were cancelled as `refused` arrived, and no `unknown` was seen to become `refused`. Files were compared on a restored device: all that it fetched were whole |
| Every node goes back to before a revocation, a successor and two sign-outs, with `new-history` and vouching | Once | Thieves and the revoked got nothing. Those still enrolled got all their mail |
| Old members lead after locks were taken | 2 runs, 8 people each | Thieves and the revoked fetched nothing, and no send to the revoked was saved |
| A thief who follows, was first, or copies an admin; a sign-out before admission; a registrar's own; files across a revocation; the phrase while revoked; a stale colleague adding a revoked person | Once each | Nothing but what is listed here |
| Stale blocks with a follower, a kill, an old copy, files, posts, an invitation and `sign-out` | 8 cases | No mail lost, but for a `drop` on another device, which was counted |
| The six faults of the last check | Their scripts, once | All pass |

## Lesser finds

- Mail that was saved before a sign-out, even by the device that stayed, loses its name for whoever fetches it afterwards. Mail from a signed-out device keeps its urgency.
- `staff import --wait` says "in force" while a team's invitations wait for the registrar's next sync.
- In a file with semicolons, notes in a last column without a heading become teams, whose members see the name. So do `#N/A`, `n/a` and `-`, which puts unrelated people in one group.
- Mail that a restore lost, for somebody who has since been revoked, stays `unknown` with "the network lost it", and its sender's `sync` exits with 4. The phrase cannot get it.
- `save` on a signed-out device blames the network. In 4 s, neither a signed-out nor a revoked follower said why its mail had stopped.
- After block, unblock, block and unblock on one device, another hid the mail from between the blocks, and showed that from the second.

All have since been mended: see [K51](../bugs/K51-earlier-mail-loses-its-name.md), [K52](../bugs/K52-blocks-changed-twice.md) and [enrolment](../decisions/groups/enrolment.md#restores-and-reinstatements).
Lost mail for a revoked person now says so. It stays `unknown`, since a device may have had it, and goes if they are reinstated.

## Wrong guesses

The dropped mail first looked like a fault of revoking itself, but upgraded members refuse that `drop`. The held files first looked like a loss under faults.
They did not show with 90 MB, since it takes the strangers' budget to be passed. Seven of the eight faults came from short cases, and the loads found the eighth only because a restored device read everything again.

## Not tried

The page and the web app, the loss of one swarm of several, expiry and long absences, an invite used twice, namesakes, large organisations, slow, throttled or cut links, and proxies.
