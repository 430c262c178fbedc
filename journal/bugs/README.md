# Bugs

One file for each bug, or each cause of one: who found it, how it showed, its cause, the fix and its cost, and the test. K numbers were known before 0.3.0 was searched.

## Open

- [N6005: a large group's followers wait behind its swarm's full uplinks](N6005-hot-swarm-makes-followers-late.md)
- [N6011: sends wait behind members' full uplinks](N6011-full-members-delay-sends.md)
- [N6054: with a slow clock, a post escaped its group's timer](N6054-slow-clocks-post-misses-the-groups-timer.md)
- [N6056: arrow keys save the wrong period for a group's timer](N6056-arrow-keys-save-the-wrong-timer.md)
- [N6057: the page says "revoked" too soon, and a signed-out device takes a revocation](N6057-page-says-revoked-too-soon.md)
- [N6080: a WebM recording that names a place is refused for the wrong reason](N6080-located-webm-is-refused-wrongly.md)
- [N6081: the Arabic app shows English, and banners crowd out the messages](N6081-english-names-and-crowded-banners.md)
- [N6321: with a fast clock, mail by courier from a thief bears its owner's name](N6321-fast-clock-in-camp-names-a-thief.md)
- [N6322: a courier's trip dates a block by the device's wrong clock](N6322-trip-dates-a-block-by-a-wrong-clock.md)
- [N6324: with a fast clock, some groups are never read by courier](N6324-fast-clock-keeps-groups-unread.md)
- [N6325: a second `carry` brings a revoked device's mail without the revocation](N6325-second-carry-lacks-a-revocation.md)
- [N6326: a device that is restored from its backup in camp gets no letters by courier](N6326-restored-backup-gets-no-mail-by-courier.md)
- [N6342: one cut link stops all of a swarm's repairs and moves](N6342-one-cut-link-stops-every-move.md)
- [N6344: a node that keeps restarting never changes its onion key](N6344-restarts-keep-an-onion-key.md)
- [N6346: one full disk keeps a new member from getting its shards](N6346-full-disk-stops-a-new-member.md)
- [N6361: the upgrade from 0.7.0 can take a standing order off members' screens](N6361-upgrade-takes-an-order-off.md)
- [N6368: a position that "safe" had ended comes back with a new call for help](N6368-ended-position-comes-back.md)
- [N6385: with `node.toml` lost, `fleet apply` takes a node's own port for another program's](N6385-lost-settings-blame-another-program.md)
- [N6440: a device that has never heard of an ID cannot go back to its first words](N6440-first-words-from-a-device-that-never-heard.md)
- [A read guard can mark a mailbox's reader, and one node can guess from timing](K34-marking-and-timing.md)
- [Retired directory keys can deceive a worker who missed the hand-over](K38-retired-directory-keys.md)
- [A deleted message's `--id` can test a guess at its text](K43-deleted-id-tests-a-guess.md)
- [A head's size can test a guess at its text](K43-guesses-at-a-text.md)
- [Worker tests hid targets that the real transport misses](N521-targets-hidden-by-tests.md)
- [N6542: in low-data mode a late file's attachment is thrown away, and is then said to wait](N6542-late-attachment-in-low-data-mode.md)
- [N6543: after a sign-out whose answer was lost, a carried post is read on the stolen phone](N6543-cut-sign-out-gives-the-thief-a-post.md)

## Partly fixed

- [N6012: the lab passed a run in which a crowd was never served](N6012-the-lab-passes-a-crowd-that-is-not-served.md)
- [N6013: behind a portal, retries passed their budget, and afterwards queued mail waited a minute](N6013-portal-delays-mail-and-passes-the-budget.md)
- [N6023: `accept-loss` took a time that grew with the square of the shards](N6023-accepted-loss-takes-minutes.md)
- [N6024: during a slow `new-history`, the status advised accepting a loss](N6024-slow-recovery-advises-a-loss.md)
- [N6026: after a loss, a restored registrar's revocation left its person reading](N6026-revocation-after-a-loss-leaves-its-person-reading.md)
- [N6027: after a loss, a spare registrar undid revocations](N6027-spare-registrar-undoes-revocations.md)
- [N6033: a loss brought withdrawn words back](N6033-loss-revives-withdrawn-words.md)
- [N6035: a refused lost text kept its sender's new mail out](N6035-refused-lost-text-keeps-new-mail-out.md)
- [N6047: a full staff list stopped revocations](N6047-full-staff-list-stops-revocations.md)
- [N6050: an earlier correction stayed in force if its device's clock was fast](N6050-fast-clock-keeps-an-earlier-correction.md)
- [N6058: a revocation waited behind the reading of every member's lock](N6058-revocation-waits-behind-every-members-lock.md)
- [N6063: a device that was behind could not go back to earlier words](N6063-earlier-words-from-a-device-that-is-behind.md)
- [N6066: a file whose caption was corrected counted as gone](N6066-corrected-file-is-lost.md)
- [N6076: the page drops an unsent attachment, and lists a cancelled message as sent](N6076-page-drops-an-attachment.md)
- [N6082: mail in a late file was thrown away](N6082-late-file-is-thrown-away.md)
- [N6095: some mail missed trips without a word](N6095-mail-misses-trips.md)
- [N6323: the upgrade from 0.7.0 forgets the courier's state](N6323-upgrade-forgets-the-couriers-state.md)
- [N6366: a clock that stayed slow hid an expiry](N6366-slow-clock-hides-expiry.md)
- [N5091: a restored device corrects a message that was withdrawn after its backup](N5091-restored-device-corrects-withdrawn.md)
- [N4340: Firefox without UDP takes 8 s to leave a dead guard](N4340-firefox-without-udp-leaves-a-dead-guard-late.md)
- [K44 to K46: links that are slow, throttled or reordered](K44-K46-throttled-links.md)
- [K23 and N165: a process that was suspended, or had no link, stopped all sending](K23-one-process-stops-sending.md)
- [In a storm a post takes over five seconds to reach followers](K30-hot-group-posts-late.md)
- [N4820: in a storm, a ninth of a large group's followers had a post 6 to 19 s late](N4820-followers-lose-a-hot-member.md)
- [A file for a full mailbox resumed after four minutes](K31-file-for-full-mailbox.md)
- [One device can pass for many workers](K32-one-device-passes-for-many.md)
- [A few large records kept new groups out of a shard for 400 days](K32-records-fill-a-shard.md)
- [A power cut let a replayed onion in](K38-replay-after-a-power-cut.md)
- [A seized directory node can stop its own eviction](K38-seized-directory-node.md)
- [A leaver's keys worked until an admin connected](K40-leaver-keeps-keys.md)
- [`sync` gave up in mid-upload on a slow link](N167-sync-gives-up-in-mid-upload.md)
- [The budget's loans together passed 1 MB an hour](N520-loans-pass-the-budget.md)
- [N1874: with reserves, losing two of five nodes ended the directory](N1874-two-of-five-end-the-directory.md)
- [N1921: one lost packet could cost a sender on TCP its guard](N1921-lost-packet-costs-a-tcp-sender-its-guard.md)
- [N1808: two full disks and a lost leader stop reads](N1808-full-disks-stop-reads.md)
- [A swarm's restore quietly undid a removal](K35-restore-undoes-removal.md)
- [K47: expired notices were told as messages](K47-notices-told-as-messages.md)
- [A restored device had no groups after its swarm's loss](K14-restored-device-has-no-groups.md)
- [A backup carries out old changes, and only one device repeated an invitation](K17-old-changes-and-invitations.md)
- [A group from 0.1.0 is stuck if its admin never returns](K41-first-release-groups.md)
- [N1825: a seized device's timer erased other people's mail](N1825-thiefs-timer-erases-answers.md)
- [N1832: mail that was sent during a sign-out was printed as a thief's](N1832-own-mail-called-signed-out.md)
- [N1835: small faults of backups and linked devices](N1835-small-faults-of-backups-and-links.md)
- [N2903: a timer or block from a fast clock beat a later one on another device](N2903-fast-clock-beats-a-later-decision.md)
- [N2108: each restart of a leader put expiry off by up to 20 minutes](N2108-restarts-delay-expiry.md)
- [N4037: "safe" waited ten minutes, which is longer than a visit](N4037-safe-outlasts-a-visit.md)
- [N4488: a mailbox that is full of dropped mail does not warn its owner](N4488-full-by-dropped-mail-untold.md)

## Fixed as far as they can be

Each entry argues why the rest cannot be fixed.

- [N2101: loss hides later expiry](N2101-loss-hides-later-expiry.md)
- [N2102: second message takes a lost id](N2102-second-message-takes-a-lost-id.md)
- [A wholly restored network answers a replaced operator's key](K38-replaced-key-after-a-whole-restore.md)
- [N1804: a restore of every node undoes sign-outs and revocations](N1804-restore-undoes-sign-out.md)
- [A restore of every node, with no command, goes unnoticed](K4-whole-restore-unnoticed.md)
- [N2503: readers from version 8 of the store held timed mail for 14 days](N2503-nameless-readers-hold-timers.md)
- [A post could be shown under a removed person's key](K36-post-under-removed-key.md)
- [`ok-to-stop` counted a member whose disk had hung, or whose file had been overwritten](K15-unnoticed-bad-disk-counts.md)
- [After some restores a shard waits for the operator](K20-shard-waits-for-the-operator.md)

## Fixed

- [N6001: behind full middle uplinks, a waking crowd was almost never served](N6001-full-middles-serve-nobody.md)
- [N6002: behind a full middle, a connected follower's long text took half a minute](N6002-full-middle-makes-followers-late.md)
- [N6003: a crowd on TCP shut a slow read guard to everybody](N6003-tcp-crowd-shuts-the-door.md)
- [N6004: after a guard's restart, idle pollers stood in front of followers](N6004-idle-pollers-hold-followers-up.md)
- [N6006: after a spell of weak signal, a follower stayed deaf on a sound link](N6006-weak-signal-deafens-follower.md)
- [N6007: one member that was cut off from its peers made `sync` give up](N6007-one-cut-off-member-refuses-mail.md)
- [N6008: a guard that stalled for 200 ms at a time let in five workers a second](N6008-jittery-guard-lets-in-five-a-second.md)
- [N6009: with about 200 long backlogs, a read guard threw connected followers out](N6009-full-guard-throws-followers-out.md)
- [N6010: a device that had never had a map could not send while it was in line](N6010-new-device-cannot-send-in-line.md)
- [N6014: a guard that aborted outside the shipped unit wrote workers' addresses into a core dump](N6014-crash-writes-workers-addresses.md)
- [N6015: `fetch --timeout 6` gave up in line, though its guard was answering](N6015-fetch-times-out-in-line.md)
- [N6016: after a power cut, 960 shards on slow disks never elected a leader](N6016-default-shards-never-elect.md)
- [N6017: one member that returned on an empty disk stopped all mail for a minute](N6017-one-empty-disk-stops-all-mail.md)
- [N6018: a plain power cut revived words that were called not sent](N6018-power-cut-revives-unsent-words.md)
- [N6019: a busy log did not notice that its files were deleted](N6019-busy-log-hides-deleted-file.md)
- [N6020: a large hand-over was rationed like a flood](N6020-hand-over-is-rationed.md)
- [N6021: full disks spent their reserve on time stamps](N6021-stamps-spend-the-reserve.md)
- [N6022: with many small shards, a rebuild of the index was not paced](N6022-rebuild-takes-all-mail-into-memory.md)
- [N6025: a loss dropped a file whose caption was corrected elsewhere](N6025-loss-drops-a-corrected-file.md)
- [N6028: `accept-loss` left out the sign-outs that the operator's folder had](N6028-accept-loss-leaves-out-sign-outs.md)
- [N6029: a cut-off site handed over an order that a removed poster had written](N6029-cut-off-site-hands-over-a-removed-poster.md)
- [N6030: after a loss, a board called somebody safe who had asked for help](N6030-loss-calls-somebody-safe.md)
- [N6031: a lost call for help stayed lost while its sender saw "saved"](N6031-lost-call-for-help-stays-lost.md)
- [N6032: a loss put a superseded order back on top](N6032-loss-puts-an-old-order-on-top.md)
- [N6034: after a second loss, a returning node left out the only copy of a message](N6034-second-loss-stops-a-hand-over.md)
- [N6036: mail that had just gone again was called expired](N6036-mail-sent-again-is-called-expired.md)
- [N6037: a revoked newcomer read a post whose author had not heard of them](N6037-revoked-newcomer-reads-a-post.md)
- [N6038: a revoked person read on in the registrar's private group](N6038-revoked-reads-registrars-private-group.md)
- [N6039: a call for help was hidden on a device that lacked the order](N6039-call-for-help-without-its-order.md)
- [N6040: asking for help again wiped the note and position](N6040-repeated-need-wipes-the-position.md)
- [N6041: an order that no longer stood was shown as urgent mail](N6041-replaced-order-shown-as-urgent.md)
- [N6042: a replaced order stayed open once the new call's first post had expired](N6042-replaced-order-stays-open.md)
- [N6043: a board left people out and called itself whole](N6043-board-omits-people.md)
- [N6044: a call for help missed an open call that was answered long ago](N6044-need-misses-a-corrected-call.md)
- [N6045: a reinstated worker's call for help was refused](N6045-reinstated-workers-call-for-help-is-refused.md)
- [N6046: a restored registrar was out of every team past the 250th](N6046-restored-registrar-loses-teams-past-250.md)
- [N6048: word of a sign-out waited behind a large group's invitations](N6048-word-of-a-sign-out-waits-behind-invitations.md)
- [N6049: "safe" could not end a call for help that had been updated many times](N6049-safe-cannot-end-a-long-need.md)
- [N6051: a worker who was moved to another team kept its order open](N6051-moved-worker-keeps-an-order.md)
- [N6052: a board counted somebody twice after `staff replace`](N6052-replaced-person-counted-twice.md)
- [N6053: a post was held for a removal that was over](N6053-post-held-for-a-removal-that-was-over.md)
- [N6055: correcting a replaced call gave members two orders](N6055-two-orders-from-one-caller.md)
- [N6059: inviting a large group took quadratic time](N6059-invitations-take-quadratic-time.md)
- [N6060: `sync` sent no receipt for a correction if an answer was waiting](N6060-no-receipt-behind-an-answer.md)
- [N6061: a block on another device lost half of a backlog](N6061-block-loses-half-a-backlog.md)
- [N6062: a block in mid catch-up called a sound store damaged](N6062-block-calls-the-store-damaged.md)
- [N6064: `withdraw` exited with 0, and the reader kept the words](N6064-one-message-with-several-names.md)
- [N6065: a change that never arrived was shown as done, and repeating it sent nothing](N6065-a-change-that-never-arrived-counts.md)
- [N6067: the Rust library sent a withdrawn message](N6067-library-sends-a-withdrawn-message.md)
- [N6068: "Delivered" was shown for a file that no device had had](N6068-delivered-for-a-file-nobody-had.md)
- [N6069: beside Arabic, the page drew a position or a telephone number backwards](N6069-numbers-turn-round-beside-arabic.md)
- [N6070: after the browser's storage was cleared, the web app called new messages queued](N6070-cleared-storage-goes-unnoticed.md)
- [N6071: unread mail left the page's list after 1,000 later conversations](N6071-page-drops-unread-mail.md)
- [N6072: expiry was counted from the wrong time](N6072-expiry-is-dated-by-the-device.md)
- [N6073: a withdrawn file was still fetched, and stopped `drop`](N6073-withdrawn-file-is-fetched.md)
- [N6074: a later correction lost to an earlier one from a fast clock](N6074-fast-clock-wins-a-correction.md)
- [N6075: a cancelled answer took its receipts with it](N6075-cancelled-answer-takes-receipts.md)
- [N6077: a malformed language tag left the page dead](N6077-odd-language-tag-kills-the-page.md)
- [N6078: revising one ID, and deleting files of one size, took quadratic time](N6078-quadratic-revising-and-deleting.md)
- [N6079: `withdraw --wait` exited with 4 for a post that another device had withdrawn](N6079-withdrawn-post-exits-unknown.md)
- [N6083: a worker in camp never read a group again after a loss](N6083-group-unread-by-courier.md)
- [N6084: no carried post to all-staff was saved while people enrolled](N6084-new-staff-stop-a-carried-roll-call.md)
- [N6085: packing again took a roll call out of the file](N6085-packing-again-drops-a-roll-call.md)
- [N6086: after a cut sign-out, no mail left by courier](N6086-cut-sign-out-stops-a-call-for-help.md)
- [N6087: an admin in camp who set a group's timer could post nothing there](N6087-group-timer-holds-carried-posts.md)
- [N6088: after one cut of its link, `courier carry` did not dial again in time](N6088-one-cut-stalls-carry.md)
- [N6089: one `carry` during a swarm's outage lost the trip](N6089-outage-spends-the-trip.md)
- [N6090: the later of two drivers' files was ignored](N6090-second-drivers-mail-is-ignored.md)
- [N6091: small files waited behind large or refused ones](N6091-small-files-wait-behind-large-ones.md)
- [N6092: one flipped bit in a length lost all the mail after it](N6092-one-bad-byte-loses-the-trip.md)
- [N6093: `pack` silently replaced another worker's file](N6093-pack-replaces-anothers-file.md)
- [N6094: the app miscounted photos in both directions](N6094-app-miscounts-carried-photos.md)
- [N6096: on a slow link a backup without the sign-outs was called whole](N6096-backup-lacks-sign-outs.md)
- [N6097: an upgrade that also removed hosts left the network down](N6097-new-level-strands-removed-hosts.md)
- [N6098: a new level began without `--yes`](N6098-new-level-without-yes.md)
- [N6099: a bad build reached every host that had a node to start](N6099-bad-build-reaches-every-host.md)
- [N6100: `fleet apply` never restarted hosts whose addresses had changed](N6100-new-addresses-are-never-applied.md)
- [N6101: `fleet apply` started and retired the same node](N6101-apply-retires-the-node-it-started.md)
- [N6102: the status said more than it knew](N6102-status-gives-false-all-clears.md)
- [N6103: a fresh system with its old data disk stopped every plan](N6103-fresh-system-with-an-old-disk.md)
- [N6104: a link that was lost in an upload locked every host for two hours](N6104-lost-link-locks-every-host.md)
- [N6105: a changed port or site stopped a node, or every later `apply`](N6105-ports-and-sites-stop-apply.md)
- [N6106: a login that printed with no line end broke `fleet`](N6106-login-that-prints.md)
- [N6107: after a brief forced raise, a retention that did not fit was taken without a word](N6107-retention-without-room-passes.md)
- [N6108: a backup on exFAT was said to lack keys that it had](N6108-backup-on-a-stick-lacks-its-keys.md)
- [N6300: a board was dated after a call for help that it lacked](N6300-board-dated-after-a-sleep.md)
- [N6301: on a second device, commands without a number meant a replaced call](N6301-commands-mean-a-replaced-call.md)
- [N6302: a former poster was offered a withdrawal that was refused](N6302-former-poster-is-offered-a-change.md)
- [N6320: a courier's later file lost its revocations](N6320-second-file-loses-its-revocations.md)
- [N6340: the time stamps of all shards stopped mail, with no fault](N6340-stamps-stop-an-idle-network.md)
- [N6341: a minute after one member of six went off, all mail stopped](N6341-a-minute-of-absence-stops-mail.md)
- [N6343: a directory that was restored in mid-growth made two swarms swap hosts](N6343-restored-directory-swaps-swarms.md)
- [N6345: with a host off in mid-growth, the map did not follow the moves](N6345-map-does-not-follow-moves.md)
- [N6360: a moved worker's note and position go to the caller of an old, closed call](N6360-position-goes-to-an-old-caller.md)
- [N6362: with two fast clocks, an earlier correction beat a later one](N6362-two-fast-clocks.md)
- [N6363: a withdrawal hid an earlier message with the same label](N6363-withdrawal-hides-an-earlier-use-of-a-label.md)
- [N6364: receipts for a repeat never showed](N6364-receipts-of-a-hidden-repeat.md)
- [N6365: a board listed somebody who had left before the call](N6365-board-lists-somebody-who-had-left.md)
- [N6367: a lost post never went again if its correction was cancelled](N6367-cancelled-correction-leaves-a-lost-post.md)
- [N6369: a thief's withdrawal kept a file from its reader](N6369-thiefs-withdrawal-keeps-a-file-away.md)
- [N6370: with two slow clocks, an earlier order was posted again on top of a later one](N6370-two-slow-clocks-put-an-earlier-order-on-top.md)
- [N6371: a lost order never went again if a correction of it waited and was cancelled](N6371-cancelled-correction-leaves-an-order-lost.md)
- [N6372: a loss took the position of a call for help that was later given a note](N6372-loss-takes-an-earlier-position.md)
- [N6373: `search` no longer found an order that had been closed](N6373-search-misses-a-closed-order.md)
- [N6380: a member whose disk hung or was full handed its shards over two at a time](N6380-hung-disk-keeps-its-shards.md)
- [N6381: settings that only the nodes' group could read stopped `fleet`](N6381-group-readable-settings-stop-fleet.md)
- [N6382: on full disks, a repeat of a stored message was called refused](N6382-full-disks-call-saved-mail-refused.md)
- [N6383: behind a proxy that checks TLS hellos, followers stayed deaf for minutes after an outage](N6383-strict-proxy-deafens-followers.md)
- [N6384: one full disk refused its shards' mail until it had handed them over](N6384-one-full-disk-refuses-mail.md)
- [N6460: a crash lost the end of a log while it was being copied out](N6460-crash-loses-the-end-of-a-log.md)
- [N6461: after a loss, the questions between hundreds of shards kept slow disks full for good](N6461-questions-to-mirrors-never-end.md)
- [K51: mail from before a sign-out or a revocation can lose its name](K51-earlier-mail-loses-its-name.md)
- [N5120: the lab could not write the whole fleet's book](N5120-lab-drops-rows-of-the-book.md)
- [N4941: the lab wrote a worker's own post down ahead of an earlier one](N4941-lab-delivers-an-own-post-early.md)
- [N2729: no mail moved through a SOCKS proxy at the far end of a long link](N2729-far-proxy-on-a-long-link.md)
- [N4940: after a swarm's loss, failing directory disks let a signed-out device back in](N4940-failing-disk-has-no-deposits.md)
- [N4600: a returning node's hand-over could stand still for over a minute](N4600-hand-over-did-not-end.md)
- [N4700: a directory node that started on a failing disk forgot that it was a witness](N4700-failing-disk-forgets-its-witness.md)
- [N4014: the status stayed Healthy after every guard's port was closed](N4014-healthy-behind-a-closed-port.md)
- [N3240: a directory node at a new address took the lead, and locked the operator out](N3240-moved-directory-node-takes-the-lead.md)
- [N3362: in mid-upgrade, `retire` hung on a dead node](N3362-dead-nodes-retirement-hangs.md)
- [N1875: a second folder undid settings made in mid-upgrade](N1875-folder-undoes-mid-upgrade-settings.md)
- [N3220: a member's enrolment, and then a change by a second admin on 0.5.0, holds a group's posts](N3220-book-note-stops-a-groups-posts.md)
- [N2640: an admin on 0.5.0 takes a sign-out note away](N2640-old-admin-takes-sign-out-note-away.md)
- [K50: a signed-out thief can take the owner out of a group](K50-signed-out-thief-leaves-a-group.md)
- [K52: a second device misjudges mail after a block is made and lifted twice](K52-blocks-changed-twice.md)
- [N1240: over TCP, a large file slows a follower's backlog of texts](N1240-file-passes-backlog.md)
- [K13: new mail can take a row before mail that was shown and then lost](K13-order-after-a-loss.md)
- [With restarting guards a follower overspent, and then waited](K28-restarting-guards.md)
- [N1120: behind a proxy with a deep buffer, new mail waits for a backlog of texts](N1120-proxy-holds-a-backlog.md)
- [N1122: after all relays have hung, a waiting send sits out minutes](N1122-sender-waits-after-a-hang.md)
- [Before `new-history`, a later disk won an election and replaced newer mail](K4-later-disk-wins-without-new-history.md)
- [K42: strangers' text had no disk budget, and files were delivered untried](K42-strangers-text-has-no-budget.md)
- [N1102: while hundreds of nodes are silently dead, relays are slow to link to a member that restarts](N1102-dead-nodes-delay-links.md)
- [N1121: after a swarm's outage, a follower believes a middle that is cut off from storage](N1121-follower-believes-a-cut-off-middle.md)
- [A follower stays with a guard that reaches no middle, though another does again](N960-follower-stays-with-a-cut-off-guard.md)
- [N900: members that returned after `accept-loss` acknowledged mail, and then set it aside](N900-returning-members-acknowledge.md)
- [N27: the count of missed mail was too high](N27-missed-count-too-high.md)
- [K49: a batch that thousands of mailboxes refuse stalls](K49-refused-batch-stalls.md)
- [A second `accept-loss` blanked a message that a running survivor held](K1-second-accept-loss.md)
- [Former members on backups acknowledged a send](K2-former-members-acknowledge.md)
- [Declaring a directory node lost could fork the directory's log](K3-directory-log-forks.md)
- [Three old disks lost mail, and nobody was told](K4-three-old-disks.md)
- [One foreign log of 0.1.0 spoiled four sound members](K5-foreign-groups-folder.md)
- [Two leftover watermarks of 0.1.0 lost mail](K5-leftover-watermarks.md)
- [K6: harm to `mail.db-wal` lost queued mail without a word](K6-log-loses-queued-mail.md)
- [K7: an open page queued into a store that had been replaced](K7-replaced-store.md)
- [K8: an update gave a damaged row a fresh checksum](K8-fresh-checksum.md)
- [K9: the page lost a photo, and the texts behind it, when `ui` ended](K9-page-loses-what-it-prepares.md)
- [A removed member was not told of the posts that they missed](K10-removed-member-not-told.md)
- [K11: a second device's other message under one `--id` was called saved](K11-one-id-two-messages.md)
- [Expired mail was stored again after a pause of a guard](K12-expired-mail-comes-back.md)
- [A lying guard could deliver a send that was called refused](K19-lying-guard-delivers-refused.md)
- [An entry that is damaged in every copy blocks a refill](K21-damaged-everywhere.md)
- [A learner never caught up with a shard that was written faster than the pace](K21-learner-never-catches-up.md)
- [A disk with no byte left could neither vote nor free itself](K22-full-disks-cannot-vote-or-free-themselves.md)
- [One full new node kept a sound one from getting any shard](K22-full-newcomer-blocks-repair.md)
- [K23: the store was upgraded under an earlier program](K23-upgrade-under-older-program.md)
- [A large record started again after each cut](K25-record-starts-again.md)
- [A follower could wait over five seconds](K29-follower-waits-over-five-seconds.md)
- [A flood of files filled the disks, and stopped everybody's mail](K32-flood-fills-the-disks.md)
- [One address could take all of a guard's links and buffers](K32-one-address-takes-a-guard.md)
- [One flood of sends took all of a guard's, a member's or a leader's queue](K32-one-flood-fills-shared-queues.md)
- [The status was Healthy while a flood turned mail away](K32-status-healthy-in-a-flood.md)
- [Idle subscriptions kept every other reader out](K32-subscriptions-crowd-out-readers.md)
- [Mail that posed as a later release's kept an owner from emptying their mailbox](K33-posing-mail-stops-drop.md)
- [A guard could withhold maps for good](K38-withheld-maps.md)
- [The page's secret stays in the browser's history](K43-page-secret-in-history.md)
- [A node that was admitted again ran under its old number](N1-renumbered-nodes.md)
- [`start-over` went back to an earlier retention](N2-start-over-forgets-settings.md)
- [An upload that took more than a day never ended](N3-upload-over-days.md)
- [A reader's drop undid an upload that was under way](N4-drop-undoes-upload.md)
- [A fetch that followed a send missed it](N5-fetch-after-send-misses.md)
- [A member that was behind served mail that was gone](N6-stale-member-serves-gone-mail.md)
- [A leader with a hung disk kept the lead for 33 s](N7-stalled-leader-keeps-the-lead.md)
- [A leader handed over again and again to an heir that reached no majority](N8-handover-loop.md)
- [A node whose segments could not be read stayed Healthy](N9-unreadable-segments.md)
- [N10 and N11: a label's ID was derived, and recorded, apart from what was queued](N10-id-belongs-to-the-bytes.md)
- [N11: other content under one label was `Saved` and hidden, after a `labelled_id` in a read](N11-label-forgotten-in-read.md)
- [N12: `sync` exited 0 with a refused message unsaved](N12-sync-ok-with-unsaved.md)
- [N13: `delete` destroyed any file with the same bytes](N13-delete-shreds-own-work.md)
- [N14: `delete --conversation` took mail that was queued meanwhile](N14-delete-takes-unsent.md)
- [N15: `init` set aside a store whose key was lost](N15-init-hides-old-store.md)
- [N16: a held file expired with no warning](N16-held-file-expires-unwarned.md)
- [N17: a second process put a backlog out of order, and warned of a loss](N17-backlog-out-of-order.md)
- [N18: a group's newest posts were delivered before its backlog](N18-late-record-reorders-posts.md)
- [N19: `--file` sent a location in formats and fields that it did not read](N19-location-passes.md)
- [N20: `delete` said `erased` while the home still held the text](N20-deleted-text-stays.md)
- [N21: a held file's caption was printed before the backlog](N21-preview-before-backlog.md)
- [N22: sending again under the ID that `send` printed delivered twice](N22-resend-by-printed-id.md)
- [N23: `fetch` repeated messages after a signal or a full disk](N23-fetch-repeats-a-batch.md)
- [N24: a post that a second device sent again was twice in its history](N24-resent-post-twice.md)
- [N25 and N163: `save` and `delete --file` swallowed a message's text](N25-text-never-printed.md)
- [N26 and N260: losses and expiries went untold](N26-losses-go-untold.md)
- [N26: a file that was sent again was never announced](N26-resent-file-unannounced.md)
- [N28: one message, or a full disk, ended a follower](N28-one-message-ends-fetch.md)
- [N29: `repair` used rows again, and said that nothing was lost](N29-repair-reuses-rows-and-hides-losses.md)
- [N30: somebody written to by `Client::send` stayed a stranger](N30-correspondent-stays-stranger.md)
- [N31: `flush` returned without trying a refused invitation](N31-flush-skips-invitation.md)
- [N31: overlapping calls of `fetch` never ended](N31-overlapping-fetches.md)
- [N31: `flush` hung behind a refused urgent file](N31-urgent-file-hangs-flush.md)
- [N32: a picture could abort its sender, or take a gigabyte or minutes](N32-picture-costs.md)
- [N32: a sound MOV with µ-law or ADPCM sound was called damaged](N32-sound-video-called-damaged.md)
- [N33: `init` overwrote a file named `invite`](N33-init-overwrites-invite.md)
- [N33: `init --passphrase` ignored the passphrase file](N33-passphrase-file-ignored.md)
- [N34: a text of 7,400 to 8,000 bytes was held back with its photo](N34-caption-held-with-its-photo.md)
- [N35: each file of a much-used name took longer to write](N35-much-used-name-is-slow.md)
- [N36: six small faults of the commands and the library](N36-small-faults-of-the-commands.md)
- [A name went to another's group on a restored device](N37-name-moves-on-restore.md)
- [An admin's device threw a saved leave away](N38-leave-thrown-away.md)
- [A held removal vanished behind a leave](N39-held-removal-vanishes.md)
- [`group add --wait` exited 0 with no invitation saved](N40-added-but-not-invited.md)
- [`group leave --wait` exited 0 with the leaver still in](N40-left-but-still-in.md)
- [`group admin add --wait` exited 0 with the person no admin](N40-promotion-undone.md)
- [A close that a swarm lost was never put back](N41-lost-close.md)
- [Old seats pushed a restored member's present one out](N41-old-seats.md)
- [Past groups crowded the present one out of a restore](N41-past-groups.md)
- [An addition that was made again locked its member out](N41-same-seat-again.md)
- [`fetch` exited 0 without a post for a member who was added again](N42-readded-fetch.md)
- [Nobody could post while an admin added people](N43-posts-starve.md)
- [The log lacked the changes that a held leave fetched](N44-log-lacks-changes.md)
- [An admin's own leave was a removal on their other device](N44-own-leave-as-removal.md)
- [Stepping down in an announcement group stranded a queued file](N44-step-down-strands-file.md)
- [A returning worker never called the DNS name](N45-name-never-called.md)
- [A follower who returned with queued mail never read](N46-returning-follower-deaf.md)
- [With push, mailboxes past about 640 were never read](N47-mailboxes-never-read.md)
- [A rolling restart left a follower of many groups deaf](N48-restarts-deafen-follower.md)
- [The retry budget ran into debt, and mail resumed after minutes](N49-budget-runs-into-debt.md)
- [A QUIC link that carried no data was kept for good](N50-link-of-small-packets.md)
- [`sync` gave up at the first push-back](N51-sync-gives-up-on-busy.md)
- [Thousands of refusing mailboxes, or one dead swarm, stopped all other mail](N52-refused-crowd-blocks-outbox.md)
- [An old round trip delayed a change of guard](N53-stale-round-trip.md)
- [A directory that was set up from its keys undid a revocation](N54-directory-from-keys.md)
- [A new history forgot the eviction of a node that joined after the backup](N55-later-evictions-forgotten.md)
- [A member that was far behind counted as ready](N56-ready-while-far-behind.md)
- [No command revived a shard that died in mid-move, or whose backups were from before a move](N57-shards-that-nothing-revived.md)
- [A directory that had moved never came back from its keys](N58-moved-directory-from-keys.md)
- [One `accept-loss` freed only sixteen shards of a swarm that was gone](N59-sixteen-shards-a-run.md)
- [The status was only Degraded while stale onion keys stopped all mail](N60-unpublished-onion-keys.md)
- [There was no status while two directory hosts were silent](N61-silent-directory-hosts.md)
- [A full disk left an empty key file that failed every later run](N62-empty-key-file.md)
- [A node stayed down after a passing fault at its start, or after SIGHUP](N63-passing-fault-at-start.md)
- [A card that lacked its first letter was passed over in silence](N64-first-card-dropped.md)
- [The status was Healthy with no inodes left](N64-no-inodes-left.md)
- [N65: a Cyrillic letter or a blank of Braille escaped the numbering of names](N65-look-alike-names.md)
- [N65: Enter in the page's search opened somebody else's conversation](N65-search-opens-a-partial-match.md)
- [N66: the page marked mail as read that was never on screen](N66-unseen-mail-marked-read.md)
- [N67: offline, the page said "You left this group."](N67-leave-called-done-offline.md)
- [N68: a post stood above the removal that it followed](N68-own-post-above-the-change.md)
- [N69: the page could not read on, and moved under its reader](N69-cannot-read-on.md)
- [N70: with eight tabs, a text took 24 s to leave](N70-many-tabs-hold-up-sending.md)
- [N71: the page said "stopped" of a running program, and "Connected" of a dead one](N71-false-stopped-and-connected.md)
- [N72: a reload discarded drafts, and a question took the focus from a typist](N72-drafts-and-focus.md)
- [N73: an invitation that a full mailbox refused is called queued](N73-refused-invitation-called-queued.md)
- [N74: a group's details kept old names, and its "Waiting" lines multiplied](N74-details-go-stale.md)
- [N74: a rename that is given up still renames another group](N74-queued-rename-takes-the-name.md)
- [N75: on a second device, one's own posts showed as a stranger's, and unread](N75-own-posts-as-a-strangers.md)
- [N76: small faults of the chat page](N76-small-faults-of-the-page.md)
- [A loop of drops held up other workers' sends](N77-drop-loop-slows-others.md)
- [After a swarm's short outage, an upload stood still for minutes](N78-upload-stands-still.md)
- [A map update started again after each cut](N79-map-starts-again.md)
- [N80: a text that was just `-` sent the rest of a script's list](N80-dash-reads-a-scripts-list.md)
- [A founder whose log was cut obeyed an order meant for its last process](N100-late-order-to-a-founder.md)
- [After one lost probe, a follower's idle link timed out](N130-keep-alives-stop-after-lost-probe.md)
- [Text that had been put off went before urgent mail](N135-put-off-text-passes-urgent-mail.md)
- [A restore forgot a retirement that nobody had followed](N145-unwatched-retirement.md)
- [`status --wait` was refused if it began before the restored nodes](N146-waiting-status-misses-earlier-key.md)
- [One full disk kept a swarm down after a power cut](N150-power-cut-with-one-full-disk.md)
- [A voter with a hung disk never became a learner](N151-hung-voter-keeps-its-vote.md)
- [`retire` was granted for disks that could not hold mail which was all texts](N152-retire-fills-the-new-disks.md)
- [An outage used up the retention at a member that stayed on](N153-outage-uses-up-retention.md)
- [A hung member that was declared lost was still waited for](N154-lost-hung-member-blocks-recovery.md)
- [Two full disks and a crash stopped reads](N155-two-full-disks-stop-reads.md)
- [N156: shards never went on after their founder died in the refill](N156-founder-dies-in-refill.md)
- [A leader leaned on a hung member, and three sound ones could not replace it](N157-leader-leans-on-hung-member.md)
- [N158: a late page showed a message that had been counted as dropped](N158-late-page-passes-the-cursor.md)
- [A group's old name went to a contact's new group](N160-old-name-moves.md)
- [`move-posts` dropped a post's `--id`](N161-moved-post-loses-id.md)
- [N162: a blocked sender's held files still came](N162-blocked-senders-files.md)
- [N164: mail that was sent with a proxy set went round it](N164-mail-goes-round-the-proxy.md)
- [A change that was still queued could not be asked for again](N166-repeated-change.md)
- [A file of a group that waits to be joined stopped every `sync`](N168-file-of-waiting-group.md)
- [N169: `history` and `contact list` stopped silently at 1,000 strangers](N169-lists-stop-at-1000.md)
- [An eviction after a restore made `new-history` forget a revocation](N170-eviction-overwrote-the-kept-map.md)
- [A network restored from before `replace-key`, less one directory node, waited for good](N171-restore-from-before-a-new-key.md)
- [The status was Healthy while no relay could reach its next hops](N172-healthy-while-relays-are-cut-off.md)
- [One guard that could not dial out made the status Failing](N173-one-guard-blamed-the-middles.md)
- [Guards were retired in favour of guards that nobody could dial](N174-retired-for-undiallable-relays.md)
- [A founder's death during the refill lost mail that a running survivor had](N175-founder-dies-in-refill.md)
- [Two checks at once failed each other](N176-checks-failed-each-other.md)
- [`pass rotate` issued a revoked pass again after a restore](N177-revoked-pass-issued-again.md)
- [A `renumber` that was refused took effect](N178-refused-renumber-took-effect.md)
- [`new-history` brought back a monitor's key that had been replaced](N179-monitors-key-returned.md)
- [N200: `delete --conversation` said "erased" and left the page's unsent message](N200-delete-leaves-what-was-not-sent.md)
- [N201: what the page had not yet queued was unlisted, and later mail overtook it](N201-prepared-mail-is-overtaken.md)
- [N202: damage lost the page's unqueued mail, and `repair` called it a setting](N202-prepared-mail-lost-unreported.md)
- [N203: a location still passed under other names, in an SVG, and in other frames](N203-more-ways-for-a-location.md)
- [N204: a photo on the page filled a tight disk, and stopped all mail](N204-photo-fills-a-tight-disk.md)
- [N205: `delete` still destroyed an edited copy whose bytes had come back](N205-delete-shreds-returned-edit.md)
- [N206: a photo that the device lacked the memory for ended every later `sync`](N206-photo-kills-every-start.md)
- [N207: a double click sent the next picture with its location too](N207-double-click-answers-twice.md)
- [N208: a backup that was copied over an open store went unnoticed](N208-backup-copied-over-open-store.md)
- [N209: a damaged index of the outbox made `sync` give up intact mail](N209-outbox-index-fails-mail.md)
- [With most of the directory gone, a reboot locked a swarm's mail away](N210-swarm-dies-with-the-directory.md)
- [One full disk kept the directory leaderless after a power cut](N211-full-directory-disk.md)
- [A pause of most of a swarm used up the retention](N212-pause-uses-up-retention.md)
- [After an outage, a leader's clock could stay stopped](N213-clock-stays-stopped.md)
- [An admin whose leave waited held everybody's posts](N220-leaving-admin-never-vouches.md)
- [An admin's spare device vouched for a lost removal](N221-spare-device-vouches.md)
- [N222: a sound resend of what 0.3.0 had sent was called a different message](N222-sound-resend-called-conflict.md)
- [An admin who has not taken a group up does not vouch for it](N223-stranger-admin-never-vouches.md)
- [After a loss, stepping down overtook an announcement](N224-step-down-after-loss.md)
- [A change by an admin on 0.3.0 drops the record's mark](N225-old-admin-drops-the-mark.md)
- [A group's old numbered name went to another group](N226-numbered-name-moves.md)
- [One used `--id` made `move-posts` move nothing](N227-used-id-blocks-move.md)
- [A moved post loses an `--id` of over 128 bytes](N228-moved-post-loses-long-id.md)
- [A founder who had left took the group back after a loss](N229-departed-founder-vouches.md)
- [A founder's death lost mail of a survivor that the shard was leaving](N230-survivor-outside-the-new-swarm.md)
- [`evict --host` barred no key of a node that joined after the backup](N231-evict-by-host-bars-nothing.md)
- [One member's short disk rationed a whole swarm](N232-one-short-disk-rations-a-swarm.md)
- [`new-history` and `admit` failed on a directory restored to 0.3.0](N233-new-history-on-the-last-release.md)
- [A refused file kept every text from its reader](N234-file-uses-the-texts-share.md)
- [`pass revoke` confirmed a number that was never a pass](N235-revoking-no-pass.md)
- [A restart set a log aside again that had been taken back](N236-restart-gives-the-log-up.md)
- [A survivor with a full disk did not take its log back](N237-full-survivor-keeps-its-log-aside.md)
- [The eviction of a retired node was not repeated after a restore](N238-evicted-after-retiring.md)
- [`new-history` left a monitor's key that 0.3.0 had made and replaced](N239-monitor-key-of-the-last-release.md)
- [N240 and N244: a process that could not send kept the lock for sending](N240-holder-that-cannot-send.md)
- [N241: mail and files still went round a proxy](N241-round-the-proxy-again.md)
- [N242: a warning that a full disk cut short spoiled the next message](N242-full-log-garbles-message.md)
- [N243: a short fade left a device on a TCP link that carried nothing](N243-stuck-on-tcp.md)
- [N245: two followers on a link that kept being cut took the upload from each other](N245-cut-link-moves-the-lock.md)
- [An idle follower spent more on a link with a long round trip](N246-idle-cost-on-long-round-trips.md)
- [A closed group's last posts were lost beside a slow follower](N261-closed-group-loses-last-posts.md)
- [N262: a passphrase or an invite could not come through a pipe](N262-pipe-refused.md)
- [N263: a closed group's name can never be used again](N263-closed-groups-name-is-lost.md)
- [N264: usual spellings of a proxy's address were refused](N264-proxy-spellings.md)
- [N265: an urgent text overtakes an earlier long text](N265-urgent-overtakes-long-text.md)
- [`evict --host` and `retire --host` were not safe to repeat](N270-by-host-not-repeatable.md)
- [N300: part of a name still led to a message for somebody else](N300-partial-name-still-opens.md)
- [N301: a PNG's colour profile could take a gigabyte](N301-colour-profile-takes-a-gigabyte.md)
- [N302: a page whose store had been replaced said "Connected", and showed nothing new](N302-replaced-store-page-deaf.md)
- [N303: five small faults beside the fixes of the page, pictures and `delete`](N303-five-small-faults.md)
- [N320: a name that a group gave up for a look-alike went to another group](N320-look-alike-frees-a-name.md)
- [N350: an admin's lost leave stopped everybody's posts](N350-admins-lost-leave.md)
- [N351: a spare device from before the upgrade still vouches for a lost removal](N351-spare-of-last-release-vouches.md)
- [N352: `new-history` evicted a node that had only inherited an evicted one's number](N352-evicted-number-hits-another-node.md)
- [Behind a slow proxy a small file was never saved](N353-slow-proxy-never-uploads.md)
- [N360: a queued message whose ID is taken fails, and `sync` then exits 0](N360-taken-id-fails-unsaid.md)
- [N361: `sync` calls a sound store damaged when a `send` beside it finds its ID taken](N361-taken-id-called-damage.md)
- [One later disk that had been through `accept-loss` undid a restore](N400-later-history-undoes-restore.md)
- [One later disk with a compacted log was elected, and overwrote the others](N401-compacted-later-disk-wins.md)
- [N404: a resent file was called saved, though `accept-loss` had given up one of its parts](N404-resent-file-saved-without-part.md)
- [A list of groups that had lost a record was never mended](N405-blanked-list-of-groups.md)
- [N420: on a second device, a group's old name led to another's group](N420-old-name-on-second-device.md)
- [N421: a message that another device sent again under its printed ID was shown twice](N421-printed-id-on-another-device.md)
- [N424: `group remove` said that a member was not in the group](N424-member-called-absent.md)
- [N442: somebody who was removed before their 0.1.0 group had moved was never told](N442-removed-before-the-move.md)
- [N443: the key that a refused `replace-key` left behind became the operator's](N443-left-over-key-becomes-the-operators.md)
- [N444: two of the operator's commands at once could lose the note of an eviction](N444-commands-at-once-lose-notes.md)
- [N445: `network init` and `monitor-key` could not be repeated after a kill](N445-killed-set-up-cannot-be-repeated.md)
- [Signers that had been declared lost were not waited for after they came back](N460-lost-signers-come-back.md)
- [A follower kept a lost future's map for as long as its link lasted](N461-follower-keeps-a-lost-map.md)
- [A shard began empty in the seconds before a survivor took its log back](N462-shard-begins-empty-past-a-survivor.md)
- [N500: a leave that a loss took was not sent again for a week](N500-lost-leave-notice.md)
- [A lying middle could deliver a send that was called refused](N540-lying-middle-delivers-refused.md)
- [Empty pieces of a record took room, and counted for nothing](N541-empty-pieces-count-for-nothing.md)
- [N601: a message that its swarm had acknowledged was called `refused`](N601-saved-head-called-refused.md)
- [N603: a file that a restore took was said to have expired or been dropped](N603-lost-file-called-expired.md)
- [N620: after `repair`, a post that waited behind a removal reached that person](N620-repair-forgets-a-removal.md)
- [N621: after `repair`, a group's name led to another group](N621-repair-swaps-names.md)
- [N622: a queued post that `repair` had kept was thrown away by the next `sync`](N622-repair-fails-an-intact-post.md)
- [N623: `repair` said that nothing was lost, and had lost a queued leave](N623-repair-forgets-a-leave.md)
- [After a loss, an addition undid a removal that its author had not seen](N624-addition-undoes-lost-removal.md)
- [A name led to one group on the phone, and to another on the laptop](N625-renamed-groups-swap.md)
- [After a restore, a member whose inviter had left was not invited again](N626-invitation-lost-in-handover.md)
- [A member's posts waited for a lost removal that had been taken back](N627-waiting-for-an-undone-removal.md)
- [An admin's `group join` left their posts waiting](N628-admins-join-leaves-post-waiting.md)
- [After a loss, somebody who had left and been added again left by themselves](N629-readded-leaver-drops-out.md)
- [An admin who had stepped down made none of their lost changes again](N630-handover-lost-in-fork.md)
- [An overrule undid a sound admin's addition, and nobody was asked](N631-overrule-removes-sound-addition.md)
- [N633: `group join --wait` exited 0 for somebody who had been removed](N633-join-succeeds-when-removed.md)
- [After a loss, an admin could go without vouching, and their lost removal with them](N634-admin-goes-without-vouching.md)
- [N650: a backup from before `replace-key` could not be restored at other addresses](N650-restore-elsewhere-before-a-new-key.md)
- [N652: the runbook for a low disk asked for too few nodes](N652-five-newcomers-take-nothing.md)
- [N653: in the upgrade from 0.1.0, `declare-lost --host` denied that the dead host existed](N653-first-release-hosts-have-no-names.md)
- [N654: backups unpacked over the nodes' folders left a shard dead, and no command helped](N654-backup-unpacked-over-the-folder.md)
- [N655: the status missed a whole restore, though the folder held a later map](N655-restore-outruns-the-seen-map.md)
- [N656: two dead hosts and one reboot locked a swarm's mail away](N656-two-shared-hosts-gone.md)
- [N657: after nine replacements of the operator's key, `new-history` did not bring workers over](N657-ninth-key-loses-workers.md)
- [N658: the runbook for a blind monitor left out its restart](N658-monitor-runbook-lacks-restart.md)
- [N659: after the loss of whole disks, `start-over` went back to the first retention](N659-start-over-on-new-disks.md)
- [N660: a network on new disks could not be started over after `replace-key`](N660-admit-and-start-over-wait-for-each-other.md)
- [N661: an admin's `group join --wait` exited 0 before their word had left the device](N661-admins-join-waits-for-nothing.md)
- [N662: the upgrade's step for a network that has had a loss asked too little](N662-upgrade-step-asks-too-little.md)
- [N663: a second restore's history could start before the first's](N663-second-history-starts-earlier.md)
- [N700: a `repair` that was killed never said what it had lost](N700-killed-repair-gives-no-account.md)
- [N701: a home whose making was cut short was taken for one that had lost its key](N701-killed-restore-is-reclaimed.md)
- [N702: mail that was missed after a swarm's loss was not counted](N702-missed-after-a-loss-not-counted.md)
- [N740: on a full disk that refuses overwrites, a killed member's log does not open](N740-full-copying-disk-does-not-open.md)
- [A follower kept asking a member that the middles could not reach](N760-follower-sticks-to-a-cut-off-member.md)
- [A clean restart of its guards left a follower deaf for 20 s](N761-stopping-guards-passed-over.md)
- [A guard that restarted in mid-handshake held a follower for 12 s](N762-guard-restarts-in-a-handshake.md)
- [A swarm that woke from a stall said that it had no quorum](N763-no-quorum-after-a-stall.md)
- [A new worker whose first dial is cut waits over five seconds](N764-first-dial-cut-silently.md)
- [After a spell of restarting guards, a follower on TCP once waited 17 s](N765-tcp-follower-late-after-restarts.md)
- [N780: the page called a text not sent that the program had stored](N780-stored-text-called-not-sent.md)
- [N781: the page offered a change to one who cannot make it, and counted a refused invitation as queued](N781-answer-that-cannot-work.md)
- [N782: behind a proxy with a deep buffer, new mail waits for a file](N782-new-mail-waits-in-a-proxy.md)
- [N783: a failed redraw could hide "Perhaps not sent"](N783-redraw-hides-perhaps-not-sent.md)
- [N800: Ctrl-Z froze a command for good where no shell could resume it](N800-ctrl-z-without-a-shell.md)
- [N801: posts that a member had missed were not counted](N801-missed-posts-uncounted.md)
- [N802: `group join --wait` exited 0 for a group that had been closed](N802-join-succeeds-when-closed.md)
- [N803: two sentences of the manual were untrue after fixes](N803-two-outdated-sentences.md)
- [N804: a store behind a symbolic link was taken for a replaced one](N804-linked-store-never-opens.md)
- [N820: a status beside a change said for good that every node had gone back to a backup](N820-status-beside-a-change-cries-restore.md)
- [N821: a monitor's alarm for a restore never cleared](N821-restore-alarm-never-clears.md)
- [N822: `new-history` undid settings that were made after the restore](N822-new-history-undoes-later-settings.md)
- [N823: a `declare-lost` that was refused still told the storage nodes](N823-refused-declaration-tells-storage.md)
- [N824: `ok-to-stop` counts a copy whose segment has just been deleted](N824-deleted-segment-counts.md)
- [N840: with one middle dead, a send to a swarm without a quorum was `unknown`, not `refused`](N840-unknown-with-a-dead-middle.md)
- [N841: after repeated hangs of its guards, a follower behind a proxy waits 45 s](N841-repeated-hangs-deafen-a-tcp-follower.md)
- [N842: the row that `fetch` prints for a note to oneself is not in `history`](N842-note-to-oneself-has-another-row.md)
- [N901: a file that one history held twice put a backlog out of order](N901-resent-file-reorders-backlog.md)
- [N902: a move could put two voters on one host](N902-two-voters-on-one-host.md)
- [A member who was added again got a backlog out of order](N903-readded-backlog-out-of-order.md)
- [N920: a file that was sent on a page with a proxy went round it](N920-page-file-goes-round-proxy.md)
- [N921: commands that ran while a photo was prepared made it "Not sent", and it went all the same](N921-commands-fail-a-photo.md)
- [N922: a note to oneself came back after it was deleted](N922-deleted-note-comes-back.md)
- [N923: the browser kept typed mail on the disk in plain](N923-browser-keeps-typed-text.md)
- [N924: on a full disk the page said "Connected", and got nothing](N924-page-connected-on-full-disk.md)
- [N925: with a revoked invite the page said only "Offline"](N925-page-hides-revoked-invite.md)
- [N926: an urgent long text lost its mark unseen](N926-urgent-long-text-read-unseen.md)
- [N927: the page was dead in a browser that lets sites save nothing](N927-page-dead-without-site-data.md)
- [N928: `repair` replaced a link to a store whose disk was out](N928-linked-store-repaired-away.md)
- [N929: a note to oneself was shown twice by a second device that sent it again](N929-note-resent-twice.md)
- [N930: leaving on the page stranded the posts that were being prepared](N930-leave-strands-prepared-posts.md)
- [`group join --wait` exited 0 for somebody who had left](N931-join-succeeds-when-left.md)
- [N932: missed posts were not counted if the first invitation had been dropped](N932-missed-posts-uncounted-after-drop.md)
- [N933: Ctrl-Z on a command that was starting held up every other](N933-ctrl-z-at-start.md)
- [N935: clicks on Cancel did nothing while a file was uploaded](N935-cancel-click-lost.md)
- [N936: `doctor` overlooked a message from the page that was not sent](N936-doctor-misses-not-sent.md)
- [N937: `status` used up the notice of what a removal had cost](N937-status-swallows-removal.md)
- [N938: a post that another device sent again under its printed ID was twice on the first](N938-post-resent-by-printed-id.md)
- [N940: a change between a restore and `new-history` made it forget the retention and the DNS name](N940-change-before-new-history-forgets-settings.md)
- [N941: `pass rotate` between a restore and `new-history` started a revoked pass again](N941-rotate-before-new-history.md)
- [N942: after a restore, `replace-key` and `new-history`, no invite worked](N942-replace-key-before-new-history.md)
- [N943: the status was Healthy once nodes had their own disks back, though workers were shut out](N943-own-disks-after-wrong-ones.md)
- [N945: no alert fired for a restore of everything](N945-monitor-misses-a-restore.md)
- [A short `fetch` never got as far as the DNS name](N946-name-is-called-too-late.md)
- [N947: a card that a fast clock had made could not be replaced once `card` was deleted](N947-card-from-a-fast-clock.md)
- [N948: after a history that fast clocks had begun, `new-history` was refused](N948-history-from-a-fast-clock.md)
- [N949: the runbook for an overloaded relay did nothing for a guard](N949-new-guards-get-nobody.md)
- [N950: after a restore of everything, the status was Healthy while any shard moved](N950-restore-hidden-by-a-move.md)
- [N951: one `pass rotate` ended the alarm for a restore](N951-rotate-hides-a-restore.md)
- [A wait for the outbox ended on a refusal that no longer held](N961-sync-ends-on-an-outdated-refusal.md)
- [A follower on TCP waited ever longer for guards that died in mid-download](N962-follower-on-tcp-waits-ever-longer.md)
- [N963: after a new history's founder is lost, `accept-loss` can be refused for good](N963-loss-refused-for-good.md)
- [`sync` exited 0 when a queued change was rejected](N970-sync-hides-rejected-change.md)
- [Somebody whose seat was lost kept the key](N971-lost-seat-keeps-key.md)
- [An admin's word was dropped if it came early](N972-early-word-dropped.md)
- [A group that was made offline was never made after damage](N973-repair-forgets-new-group.md)
- [`sync` could end before posts that it had just freed](N974-sync-ends-before-freed-posts.md)
- [N980: the clumsy worker demanded a post that had expired](N980-clumsy-worker-owes-expired-post.md)
- [N981: K23's fix kept an idle follower from resting](N981-idle-follower-wakes-for-locks.md)
- [N990: a log that was taken back and set aside again was not taken back a second time](N990-log-taken-back-is-forgotten.md)
- [N991: a store's log could be laid over a backup from just after a deletion](N991-log-after-a-deletion-not-counted.md)
- [N1020: `group vouch --wait` can exit 0 and give no word](N1020-vouch-before-hearing-of-loss.md)
- [N1021: a moved home silently drops a queued removal](N1021-moved-home-drops-removal.md)
- [N1022: mail that waited for room on the disk is called expired](N1022-crowded-mail-called-expired.md)
- [N1040: a directory from backups of different ages can ignore the fleet's map](N1040-backups-of-different-ages.md)
- [N1041: evicting the directory's leader takes 12 s](N1041-evicting-the-leader-is-slow.md)
- [N1042: a status with one member off notes no commits](N1042-status-notes-no-commits.md)
- [N1043: a restore that loses little passes the noted commits](N1043-restart-passes-the-noted-commits.md)
- [N1100: a command that had done its work could die of SIGABRT as it exited](N1100-abort-at-exit.md)
- [N1123: followers wait nine seconds when their read guards are replaced](N1123-retired-guard-keeps-the-map.md)
- [N1124: steps of the runbook for overload did not do what they said](N1124-overload-runbook-lacks-steps.md)
- [N1140: a removal on the page waited for photos, and a later post overtook it](N1140-removal-on-the-page-waited-for-photos.md)
- [N1141: Ctrl-Z on a command that was closing its store stopped the others](N1141-ctrl-z-outside-the-client.md)
- [N1142: a restored device that had lost its groups said nothing](N1142-lost-list-goes-untold.md)
- [N1143: a device that found only the spare list swapped two groups' names](N1143-spare-list-swaps-names.md)
- [N1145: `group move-posts` went round the proxy](N1145-moved-posts-go-round-the-proxy.md)
- [N1146: a queued post that another device sends by its printed ID is twice in the first one's history](N1146-queued-post-twice-in-history.md)
- [N1147: `status` swallowed a rejection, so every command exited 0](N1147-status-swallows-rejection.md)
- [N1148: after `delete --file` on a note to oneself, `fetch` never printed its text](N1148-note-without-file-never-printed.md)
- [N1151: `sync` called a photo not sent that was only being prepared](N1151-sync-calls-preparing-not-sent.md)
- [N1152: the second device that was restored after the loss of a list swapped names](N1152-second-restore-swaps-names.md)
- [N1160: a removal that was held for an admin's word outlived a later addition](N1160-held-ousting-outlives-its-undoing.md)
- [N1161: `group vouch` on a copied home made a stepping down that had been given up](N1161-word-frees-a-copied-stepping-down.md)
- [N1180: `delete` said `erased` with a copy in a subfolder of `downloads`](N1180-erased-with-a-copy-in-a-subfolder.md)
- [N1190: after an interrupted eviction, `ok-to-stop` let a needed directory node stop](N1190-ok-to-stop-after-a-cut-eviction.md)
- [N1200: a command that is given before the restored nodes answer is refused for its key](N1200-early-command-misses-the-earlier-key.md)
- [N1210: a status from the monitor's folder misses a restore, on a network of the default size](N1210-monitor-cannot-compare.md)
- [N952: a clock that had been fast kept a restored directory from taking the fleet's map](N952-fast-clock-stops-restored-directory.md)
- [N1211: a later disk with an accepted loss wins while the other members are late](N1211-later-disk-wins-while-members-are-late.md)
- [N1212: a swarm whose members go back to before an accepted loss stops, and the status offers no way out](N1212-backups-from-before-a-loss.md)
- [N1220: an admin to whom the group was a request invited nobody again after a loss](N1220-admin-of-a-request-invites-nobody.md)
- [N1250: after the repair of a linked store, `delete` named only the link](N1250-linked-store-stays-unnamed.md)
- [N1251: a resent file that no longer fitted kept its sender's text out](N1251-resent-file-blocks-text.md)
- [N1260: a file that had been read was called refused](N1260-read-file-called-refused.md)
- [N934: a file that another device dropped does not come again under the same ID](N934-resend-after-drop.md)
- [N1261: a file that is resent under its printed ID stays lost on a device that had not noticed the drop](N1261-resent-before-the-loss-is-seen.md)
- [N1262: a file that was read is called refused, if it is resent in another form to a full mailbox](N1262-repacked-read-file-called-refused.md)
- [N1101: a saved message can turn `failed` when it is sent again](N1101-saved-turns-failed.md)
- [N651: after an upgrade from 0.1.0 or 0.2.0, the very same `send --id` can be called a different message](N651-resend-after-an-upgrade-called-different.md)
- [N944: a restore of the directory and storage went unnoticed, since the relays had kept the map](N944-relays-outlive-a-restore.md)
- [N1144: a device that was restored from a list by 0.3.0 swapped two groups' names](N1144-list-without-names-swaps-them.md)
- [N1149: a command that is resumed just as another wakes it stays stopped](N1149-resumed-command-is-stopped-again.md)
- [N1270: mail that `fetch` had printed was new to a library program](N1270-printed-mail-is-new-to-a-program.md)
- [A drop took an invitation before its group was on the list](drop-takes-an-unlisted-invitation.md)
- [N1300: a request that was lost on TCP never timed out](N1300-lost-request-on-tcp-never-times-out.md)
- [N2748: a second returning member revives mail that was handed over and has expired](N2748-second-member-revives-mail.md)
- [N2901: a restore of every node loses a name's move](N2901-restore-loses-a-names-move.md)
- [N2920: after a restore, a returning member does not hand over the mail of its last seconds](N2920-last-seconds-are-not-handed-over.md)
- [N2921: one post in 64 that 0.5.0 stored passes for handed over](N2921-old-tag-passes-for-handed-over.md)
- [N3002: a loss brings back mail that a briefly shorter retention deleted](N3002-brief-retention-is-forgotten.md)
- [N3201: a long text was printed twice, though the swarm had the whole message](N3201-long-text-is-shown-twice.md)
- [N3226: members' timers differ if an admin steps down before posting](N3226-timer-differs-after-stepping-down.md)
- [N3228: a deleted answer's note and position go again after a loss](N3228-deleted-answer-keeps-its-position.md)
- [N3360: a second loss revives expired mail from a log that had been handed over](N3360-second-loss-revives-what-a-member-offered.md)
- [N1806: a returning member handed over mail that had expired](N1806-returning-member-revives-expired-mail.md)
- [N1820: a restored backup sent to a name's former address](N1820-backup-sends-to-former-address.md)
- [N1847: posts are sealed to a device that their author knows to be shut out](N1847-posts-sealed-to-shut-out-device.md)
- [N2103: restore revives expired mail](N2103-restore-revives-expired-mail.md)
- [N2661: a check of names showed a storage node who was sending](N2661-check-of-names-shows-the-sender.md)
- [N2704: a loss revives mail that expired during an outage, or that was repeated](N2704-served-time-lags.md)
- [N2706: a hand-over discarded the posts of a group that had changed over 64 times](N2706-busy-groups-posts.md)
- [N2782: a name that a newly added device on 0.5.0 moved raised no flag](N2782-old-device-moves-a-name-unflagged.md)
- [N2821: outsiders post to a revoked member who enrolled after joining](N2821-late-enrolment-goes-untold.md)
- [N3227: a registrar's other device enrolled it in another organisation](N3227-registrars-other-device-enrols-it-elsewhere.md)
- [N1801: a second loss hid the first](N1801-second-loss-hides-the-first.md)
- [N1802: after a loss, a signed-out device read and dropped mail while the mirror was paused](N1802-loss-opens-a-locked-mailbox.md)
- [N1803: the loss of the only swarm undid a sign-out](N1803-only-swarms-loss-undoes-sign-out.md)
- [N1805: thirty-four clean restarts looked like a loss](N1805-many-restarts-look-like-a-loss.md)
- [N1807: a change of retention changed what a loss had taken](N1807-retention-rewrites-a-loss.md)
- [N1821: a running owner kept the identity that it started with](N1821-owner-keeps-forgotten-phrase.md)
- [N1822: a message written with the timer off was deleted](N1822-untimed-message-disappears.md)
- [N1823: one timer set on a fast clock made later ones count for nothing](N1823-fast-clock-freezes-timer.md)
- [N1824: a timer erased mail that a program had yet to take](N1824-timer-erases-a-readers-mail.md)
- [N1826: `backup` replaced another identity's backup](N1826-backup-replaces-anothers.md)
- [N1827: restoring a damaged key left a locked home unlocked](N1827-restore-unlocks-a-home.md)
- [N1828: a backup left out mail that the device showed](N1828-backup-lacks-mail.md)
- [N1829: a device that was just linked said that nobody had a name](N1829-new-device-knows-no-names.md)
- [N1830: a `device link` that had failed handed the keys over later](N1830-failed-link-hands-keys-over.md)
- [N1831: exits 2 and 3 followed partial work](N1831-exit-codes-after-partial-work.md)
- [N1833: mail that was read by `history`, or as a caption, never disappeared](N1833-history-starts-no-timer.md)
- [N1834: a backup carried a deletion to a device in use](N1834-backup-deletes-elsewhere.md)
- [N1840: answering one caller erased another's note and position](N1840-second-caller-loses-the-position.md)
- [N1841: signing a phone out hid its saved call for help](N1841-sign-out-hides-a-call-for-help.md)
- [N1842: revoking somebody dropped the answers that they had saved](N1842-revoking-drops-saved-answers.md)
- [N1843: a second device could not withdraw an unused invite](N1843-unused-invite-outlives-import.md)
- [N1844: a revocation lost to a fast clock, and was called in force](N1844-revocation-loses-to-a-fast-clock.md)
- [N1845: an import was "in force" for a team that it could not change](N1845-import-done-but-team-unchanged.md)
- [N1846: whoever left `all-staff` heard of no revocation](N1846-leaver-of-all-staff.md)
- [N1848: a misread spreadsheet puts people in the wrong team](N1848-misread-teams.md)
- [N1849: an import revoked up to ten people unasked](N1849-import-revokes-unasked.md)
- [N1850: a call for help stayed owed to a revoked caller](N1850-help-owed-to-a-revoked-caller.md)
- [N1851: a board called people silent who could not answer](N1851-silent-after-a-demotion.md)
- [N1852: an admin threw away word of a sign-out](N1852-admin-discards-sign-out.md)
- [N1853: word of a sign-out expired while the admin was away](N1853-word-of-sign-out-expires.md)
- [N1854: an admin who only posts shuts nobody out](N1854-admin-who-only-posts.md)
- [N1855: a lone admin's lost leave closed the group for a newcomer](N1855-lone-leave-closes-for-others.md)
- [N1870: evicting a site left keys unbarred](N1870-evict-by-site.md)
- [N1871: in mid-upgrade the map took a format that 0.4.0 cannot read](N1871-unreadable-map.md)
- [N1872: a restored directory undid `set-site`](N1872-restore-undoes-set-site.md)
- [N1873: a new name for a host undid `set-site`](N1873-rename-undoes-set-site.md)
- [N1876: an upgraded leader refused the old program](N1876-old-program-refused-in-mid-upgrade.md)
- [N1877: `new-history` was refused because of its own merge](N1877-new-history-trips-on-its-merge.md)
- [N1878: a former host's name could not move to another site](N1878-former-hosts-name-cannot-move.md)
- [N1879: naming sites blinded a monitor of 0.4.0](N1879-old-monitor-goes-blind.md)
- [N1890: changing tabs lost a received photo](N1890-changing-tabs-loses-a-photo.md)
- [N1891: a position left unasked inside markup, email and archives](N1891-position-in-wrappings.md)
- [N1892: a caption that named a file sent that file](N1892-caption-sent-as-file.md)
- [N1893: Python's removal of over 200 people skipped a name](N1893-python-skips-a-name.md)
- [N1894: files fill a nearly full phone, and texts stop](N1894-files-fill-a-phone.md)
- [N1895: the phrase cannot replace the web app's damaged store or key](N1895-phrase-cannot-replace-damage.md)
- [N1896: a slow host held every text behind a file](N1896-slow-host-holds-texts.md)
- [N1897: a message's `path` held another sender's file](N1897-path-holds-anothers-file.md)
- [N1898: a batch called saved mail unsaved once it had disappeared](N1898-batch-calls-erased-mail-unsaved.md)
- [N1899: Python's save of a long text raised KeyError](N1899-python-save-of-long-text.md)
- [N1900: Python puts an invite and recipients on the command line](N1900-python-command-line.md)
- [N1901: a second tab hid a stored draft, and then overwrote it](N1901-second-tab-overwrites-a-draft.md)
- [N1902: after `delete --file`, a second reader never got the caption](N1902-second-reader-misses-caption.md)
- [N1903: "Copy the invite" copied a colleague's personal invite](N1903-wrong-invite-copied.md)
- [N1920: after its relays hang, a follower now and then waits 9 s](N1920-mute-guard-after-a-hang.md)
- [N1922: the load's checker raised false alarms of order](N1922-false-alarms-of-order.md)
- [N2060: `retire` was refused while its replacement was starting](N2060-retire-outruns-its-replacement.md)
- [N2061: after a loss, one dead directory node held reads up for 10 s](N2061-dead-directory-node-delays-reads.md)
- [N2100: freed file loses its text](N2100-freed-file-loses-its-text.md)
- [N2104: saved mail expired while full disks kept everyone from reading it](N2104-full-disks-age-unreadable-mail.md)
- [N2105: a mirror that was briefly full never took a lock](N2105-full-mirror-undoes-sign-out.md)
- [N2106: after seconds of full disks, a removal stayed undone for an hour](N2106-full-mirror-stalls-removal.md)
- [N2107: `sync` exited with 5 when a batch of copies half fitted](N2107-half-fitting-copies-stall-sync.md)
- [N2109: a long text that went with a large file was empty on the sender's other device](N2109-long-text-empty-on-other-device.md)
- [N2120: a backup restored nothing from a long caption on](N2120-backup-ends-at-long-caption.md)
- [N2121: a long text whose file was deleted stopped a linked device](N2121-long-caption-stops-copies.md)
- [N2122: `group remove --from` skipped people, and said "in force"](N2122-list-drops-names.md)
- [N2123: a board showed an old position under a new time](N2123-old-position-under-a-new-time.md)
- [N2124: the page erased a timed text that it had never fetched](N2124-unfetched-text-disappears.md)
- [N2125: a reminder was called saved with every node off](N2125-unsent-reminder-called-saved.md)
- [N2126: after a loss, a board said "silent" and not `incomplete`](N2126-board-whole-after-a-loss.md)
- [N2127: a timer that was set on a slow clock erased earlier mail](N2127-slow-clock-times-earlier-mail.md)
- [N2128: a backup's name closed another group](N2128-backups-name-closes-a-group.md)
- [N2129: correcting a name kept an earlier address in a group](N2129-corrected-name-hides-old-key.md)
- [N2130: mail that waited to be prepared took a later timer](N2130-prepared-mail-takes-later-timer.md)
- [N2131: a signed-out phone's call for help was saved, and then discarded](N2131-signed-out-call-for-help-discarded.md)
- [N2132: the advised `--id` delivered several files twice](N2132-advised-id-repeats-files.md)
- [N2133: a timed message that failed was erased untold](N2133-failed-timed-mail-goes-untold.md)
- [N2134: a block on a device that was behind hid earlier mail there](N2134-lagging-block-hides-earlier-mail.md)
- [N2135: a restored device called a saved post cancelled](N2135-saved-post-stays-cancelled.md)
- [N2136: a drop kept word of a sign-out from the reader's other device](N2136-drop-hides-a-sign-out.md)
- [N2137: an old link replaces the web app's working invite](N2137-old-link-replaces-invite.md)
- [N2140: evicting a host by a name that a restore had undone evicted nobody](N2140-evict-by-undone-name.md)
- [N2141: a reused name, or a new address, still undid `set-site`](N2141-reused-name-undoes-set-site.md)
- [N2142: the status was Healthy with all mail in one of three sites](N2142-healthy-with-mail-in-one-site.md)
- [N2143: a relay that had never started covered its duty](N2143-unstarted-relay-covers-a-duty.md)
- [N2144: `retire` counted dead directory nodes](N2144-retire-counts-dead-directory-nodes.md)
- [N2145: the monitor lost a directory whose nodes were all replaced](N2145-monitor-loses-the-directory.md)
- [N2146: evicting a site before a restored directory could merge left its nodes in](N2146-evict-site-before-the-merge.md)
- [N2147: mail moves to storage nodes that no middle reaches](N2147-mail-moves-out-of-reach.md)
- [N2148: `ok-to-stop` let the only reachable members stop](N2148-ok-to-stop-the-last-reached.md)
- [N2149: `retire` let the only working middles go](N2149-retire-leaves-unlinked-middles.md)
- [N2200: a name was still taken for the headings of a table](N2200-name-taken-for-headings.md)
- [N2201: an inline SVG turned the search for positions off](N2201-position-beside-an-svg.md)
- [N2202: a thief's timer survived a backup](N2202-thiefs-timer-survives-a-backup.md)
- [N2203: an enrolled device that was offline kept disappearing mail](N2203-offline-device-erases-nothing.md)
- [N2204: a reinstatement put a revoked device's timer on earlier answers](N2204-reinstating-erases-answers.md)
- [N2205: a file was called saved, and hidden by its own text](N2205-lone-text-hides-resent-file.md)
- [N2206: after `new-history`, a swarm with full disks served no reads](N2206-full-disks-never-settle-locks.md)
- [N2207: after `new-history`, one swarm's outage stopped another's reads](N2207-outage-stops-another-swarms-reads.md)
- [N2208: a removal takes a name's former holder too](N2208-removal-takes-a-former-holder.md)
- [N2220: mail expired while its mailbox waited for its locks](N2220-mail-ages-awaiting-locks.md)
- [N2221: `new-history` put no sign-out back if another folder ran it first](N2221-second-folder-puts-no-locks-back.md)
- [N2222: one `group join` waives every later sign-out](N2222-one-join-waives-all.md)
- [N2223: giving the directory to its reserves looks like a loss of mail](N2223-reseating-looks-like-a-loss.md)
- [N2224: posts stay held however often the admin connects](N2224-posts-wait-though-admin-connects.md)
- [N2225: a `drop` that had failed later deleted newer mail](N2225-failed-drop-deletes-later-mail.md)
- [N2226: while an admin cannot read, a plain `send` gets no post out](N2226-admins-plain-send-never-leaves.md)
- [N2227: a directory that went to its reserves has no leader on earlier backups](N2227-reseated-directory-on-backups.md)
- [N2300: a story demanded `refused` of a post that was rightly `unknown`](N2300-story-demands-refused.md)
- [N2301: a script needed luck to reach a verdict](N2301-script-needs-luck.md)
- [N2302: a second revocation kept the first one's date](N2302-second-revocation-keeps-first-date.md)
- [N2310: a post's wait for the book runs out while its program is frozen](N2310-wait-for-the-book-ends-in-a-sleep.md)
- [N2320: a lost swarm, a new directory disk and one late node undid a sign-out](N2320-late-directory-node-undoes-sign-out.md)
- [N2321: a device that was linked after a sign-out could fail its first sync](N2321-linked-device-refused-as-not-the-owner.md)
- [N2322: deposits that came back after a loss were spread only an hour later](N2322-returned-deposits-wait-an-hour.md)
- [N2323: a sync could miss a restore, and send no lost mail again](N2323-sync-misses-a-restore.md)
- [N2340: `accept-loss directory` gives a seat to an evicted node](N2340-reseating-seats-an-evicted-node.md)
- [N2341: the status takes a slow election for a loss](N2341-slow-election-called-a-loss.md)
- [N2342: a stalled retirement keeps an evicted key signing](N2342-evicted-key-keeps-signing.md)
- [N2343: a race can shorten the retention without `--yes`](N2343-race-shortens-retention.md)
- [N2344: a directory node that returned on 0.5.0 could not rejoin](N2344-old-directory-node-stays-away.md)
- [N2360: a backup lacked a file that was saved ahead of a backlog](N2360-backup-lacks-file-ahead-of-backlog.md)
- [N2361: refused copies were uploaded again at every sync](N2361-refused-copies-go-at-every-sync.md)
- [N2380: a position still left unasked in rarer wrappings](N2380-position-in-rarer-wrappings.md)
- [N2400: a hand-over threw away posts whose group's record was not back](N2400-hand-over-discards-posts.md)
- [N2401: mail that a stalled swarm had kept was taken for expired after a loss](N2401-stalled-swarms-loss-is-never-resent.md)
- [N2402: locks that came back after a loss were not deposited with new directory nodes](N2402-replaced-directory-forgets-sign-out.md)
- [N2403: mail after a second sign-out was printed as a thief's](N2403-later-mail-called-signed-out.md)
- [N2404: after the retention was shortened, fresh lost mail was taken for expired](N2404-shorter-retention-cancels-fresh-resend.md)
- [N2405: damage in every copy stopped a reader under a Healthy status](N2405-damage-everywhere-is-called-healthy.md)
- [N2406: `accept-loss all` passes over damaged shards](N2406-accept-loss-all-misses-damage.md)
- [N2420: a reminder sent an order that had been cancelled](N2420-reminder-sends-cancelled-words.md)
- [N2421: "safe" gave its position to a caller who was never meant](N2421-safe-gives-position-to-other-caller.md)
- [N2422: a timer erased mail that one of two readers never got](N2422-readers-share-one-place.md)
- [N2423: after a loss, a `drop` that had failed deleted later mail](N2423-failed-drop-after-a-loss.md)
- [N2424: deleting a reminder erased the board](N2424-deleting-a-reminder-erases-the-board.md)
- [N2425: a reinstated caller was told "safe" by somebody who needed help](N2425-stale-safe-reaches-reinstated-caller.md)
- [N2426: a stranger's fifth call could never be answered](N2426-fifth-call-cannot-be-answered.md)
- [N2427: a slow host still held a text for minutes](N2427-files-hold-a-text-in-turn.md)
- [N2428: reinstating did not bring back somebody who had yet to be admitted](N2428-reinstated-invite-stays-rebuffed.md)
- [N2429: `fetch` took quadratic time over files of one name and content](N2429-same-file-slows-fetch.md)
- [N2430: a signed-out thief replaced a true note and position](N2430-thief-replaces-a-true-position.md)
- [N2431: the return after a seizure made the thief's "safe" count](N2431-reinstating-vouches-for-the-thief.md)
- [N2432: behind a proxy, no mail moved on a round trip of 12 s or more](N2432-long-round-trip-behind-a-proxy.md)
- [N2433: pressing Edit erased a stored draft](N2433-edit-erases-a-draft.md)
- [N2434: a thief's timer reached a new device through the list](N2434-thiefs-timer-through-the-list.md)
- [N2435: a timer erased a held file of which nothing was read](N2435-timer-erases-unread-file.md)
- [N2436: under a timer, a cancelled call became the latest again](N2436-cancelled-call-returns-by-its-timer.md)
- [N2440: replacing the directory's nodes dropped the deposits](N2440-new-directory-nodes-lack-sign-outs.md)
- [N2441: the last shards of a move cannot be read](N2441-last-shards-of-a-move.md)
- [N2442: after a restart, a shard moved onto five members that all had a hole](N2442-restart-moves-a-shard-onto-holes.md)
- [N2443: shards move onto nodes of an earlier release](N2443-shards-move-to-old-nodes.md)
- [N2444: `retire` ends a node in the middle of its hand-over](N2444-retire-cuts-a-hand-over-short.md)
- [N2445: a status without a directory leader keeps no sign-outs](N2445-leaderless-status-keeps-no-sign-out.md)
- [N2460: a second revocation by a slow clock dated from the first](N2460-second-revocation-dates-from-the-first.md)
- [N2480: mail from before a revocation was called revoked for a while](N2480-earlier-mail-called-revoked.md)
- [N2481: an ended call for help came back after a loss](N2481-ended-call-for-help-returns-after-a-loss.md)
- [N2482: a fetch timed out when two of a worker's devices wrote the list at once](N2482-list-race-times-a-fetch-out.md)
- [N2483: tCP was timed with 9 kB of filler after an upload had ended](N2483-filler-after-an-upload.md)
- [N2484: a lost file's size grows when it is deleted](N2484-deleted-lost-file-grows.md)
- [N2500: an addition that was refused later undid a removal](N2500-refused-addition-undoes-removal.md)
- [N2501: posts reached the revoked if the registrar did not know that it was an admin](N2501-unknowing-registrar-admin.md)
- [N2502: a delivered message was called unsent when its name had moved](N2502-repeat-called-unsent.md)
- [N2504: a signed-out device read on in a group that was never joined](N2504-unjoined-group-keeps-thief.md)
- [N2505: a post that was tried again did not read the book again](N2505-retried-post-skips-the-book.md)
- [N2506: a check of names ended a saved message for good after a loss](N2506-check-ends-saved-mail.md)
- [N2520: a late hand-over lost a post for good, though its author returned](N2520-late-hand-over-loses-post.md)
- [N2521: after a restore, a signed-out device undid a sign-out by syncing](N2521-earlier-postmark-undoes-sign-out.md)
- [N2522: admitting a directory node in mid-upgrade stops all signing](N2522-admission-in-mid-upgrade-stops-signing.md)
- [N2523: a member that was off while its posts waited handed expired mail over again](N2523-resting-hand-over-revives-mail.md)
- [N2524: a restart forgot sign-outs that were put back on full disks](N2524-restart-forgets-borrowed-sign-outs.md)
- [N2540: a newly linked device counted a signed-out thief's "safe"](N2540-thiefs-safe-counts-on-a-new-device.md)
- [N2541: an upgraded device passed over 0.5.0's copies of calls for help](N2541-upgraded-device-drops-copied-calls-for-help.md)
- [N2542: a restored board counted a revoked thief's "safe"](N2542-restored-board-counts-a-revoked-safe.md)
- [N2543: a withheld call for help outlived "safe" on another device](N2543-withheld-call-for-help-outlives-safe.md)
- [N2544: a linked device's search put the latest sent mail last](N2544-linked-search-out-of-order.md)
- [N2545: the web app greeted a worker whose key was lost as a newcomer](N2545-lost-key-greeted-as-newcomer.md)
- [N2560: a device tells a reinstated caller "safe" while its worker needs help](N2560-withheld-safe-sent-during-need.md)
- [N2561: a restored board calls a reinstated worker revoked](N2561-restored-board-revokes-reinstated.md)
- [N2562: a restored device's backup counts a revoked thief's "safe"](N2562-revoked-safe-in-other-backups.md)
- [N2600: readers who left early made a member refuse all others](N2600-member-refuses-every-reader.md)
- [N2601: a restore was told in only one shard if its backup had followed a recovery](N2601-restore-just-after-a-recovery.md)
- [N2620: the status was Healthy while a map could not get its signatures](N2620-healthy-while-unsigned.md)
- [N2641: a leave can leave no room for a sign-out note](N2641-no-room-for-a-sign-out-note.md)
- [N2660: a new reader took another's place, and freed timers to erase its mail](N2660-new-reader-takes-anothers-place.md)
- [N2662: the load's checker raised a false alarm over a file that was lost for a moment](N2662-false-alarm-of-a-lost-file.md)
- [N2700: a hand-over before `new-history` discarded its posts](N2700-early-hand-over-discards-posts.md)
- [N2701: a caption that went again alone kept its file from being handed over](N2701-caption-blocks-its-file.md)
- [N2702: a member that had been called diverged deleted its log](N2702-diverged-member-deletes-its-log.md)
- [N2703: one damaged entry made a hand-over offer nothing](N2703-bad-entry-empties-hand-over.md)
- [N2705: a later disk was deleted if the restored shard had compacted its log](N2705-compaction-hides-a-later-log.md)
- [N2707: waiting mail of a swarm that kept freezing was taken for expired](N2707-stalls-age-lost-mail.md)
- [N2720: a colleague's former name passed to a newcomer, with their mail](N2720-used-name-passes-to-a-newcomer.md)
- [N2721: a new colleague's mail went to a group of that name](N2721-group-takes-a-later-colleagues-mail.md)
- [N2722: more spreadsheets made false teams](N2722-more-false-teams.md)
- [N2723: a photo's position left unasked beside a PDF, after a zip, or as a cover](N2723-position-beside-a-pdf.md)
- [N2724: after a restore by a personal link, that link did nothing](N2724-restore-swallows-a-personal-invite.md)
- [N2725: the page hid that somebody else had used the worker's invite](N2725-page-hides-a-taken-invite.md)
- [N2726: a revoked person got a new invite when their ID lost its zero](N2726-dropped-zero-invites-the-revoked.md)
- [N2727: a disappearing file stopped all mail on a nearly full disk](N2727-timed-file-stops-mail-on-a-tight-disk.md)
- [N2728: a large file could not be deleted to make room](N2728-deleting-needs-the-files-room.md)
- [N2730: a restored registrar took a personal invite, and became that worker](N2730-restored-registrar-enrols-as-a-worker.md)
- [N2731: a numbered team took the posts of the team that really had that name](N2731-numbered-team-takes-anothers-name.md)
- [N2740: a new directory leader retired a node in the middle of its hand-over](N2740-new-leader-ends-a-hand-over.md)
- [N2741: members that went off while retiring were barred after `accept-loss`](N2741-lost-in-mid-retirement.md)
- [N2742: one lost member moved mail to nodes that no relay reaches](N2742-one-loss-moves-mail-out-of-reach.md)
- [N2743: a member that was off while its posts waited discarded them](N2743-restart-discards-waiting-posts.md)
- [N2744: a handed-over post is never shown if its author has since left](N2744-handed-over-post-of-a-leaver.md)
- [N2745: `node evict` did not say that it would lose the only copy](N2745-evict-hides-a-loss.md)
- [N2746: `new-history` failed on a backup that had 0.5.0](N2746-new-history-on-an-old-backup.md)
- [N2747: the end of an upgrade cancelled a lost node's retirement](N2747-upgrade-cancels-a-retirement.md)
- [N2760: a restored device sent a withheld call for help to the revoked caller](N2760-restored-need-goes-to-revoked-caller.md)
- [N2770: on a full disk, the web app called the browser unfit](N2770-full-disk-calls-the-browser-unfit.md)
- [N2780: a colleague's name that was given to a contact raised no flag](N2780-colleagues-name-raises-no-flag.md)
- [N2781: a name moved on the list while its flag stayed unraised](N2781-name-moves-before-its-flag.md)
- [N2783: an older "safe" ended a later call for help on one board](N2783-unknowing-safe-ends-later-need.md)
- [N2784: deleting a finished call revived a withheld call for help](N2784-deleted-call-revives-ended-need.md)
- [N2785: a colleague's former name still passed to others](N2785-former-name-passes-on.md)
- [N2786: a withheld "safe" ended a later call for help](N2786-withheld-safe-ends-later-need.md)
- [N2787: more marks for a missing value made teams](N2787-more-marks-make-teams.md)
- [N2800: after any loss, a node that was off could not be retired](N2800-silent-node-never-retires.md)
- [N2801: a move dropped a text that four members could still read](N2801-move-drops-sound-heads.md)
- [N2802: a sound member that had missed a reboot emptied itself](N2802-late-member-empties-itself.md)
- [N2803: a restored directory forgot that retiring nodes had the last copy](N2803-restored-directory-bars-the-last-copy.md)
- [N2804: after a whole restore, `node evict` did not mention a waiting hand-over](N2804-evict-hides-a-hand-over.md)
- [N2805: hand-overs failed between 0.5.0 and this release](N2805-hand-over-across-releases.md)
- [N2806: after a whole restore, a new leader retired a node in the middle of its hand-over](N2806-hand-over-after-a-restore-is-cut.md)
- [N2820: the registrar's number became a team's name for everybody](N2820-registrars-number-renames-a-team.md)
- [N2822: `delete` erased the last copy of mail that a second repair had lost](N2822-delete-erases-a-last-copy.md)
- [N2823: an admin from outside adds a revoked worker, and is not told](N2823-outside-admin-invites-the-revoked.md)
- [N2824: with 1 MB free, `delete` said that a file was erased and freed nothing](N2824-deleted-file-frees-no-room.md)
- [N2825: a position left in a thumbnail, an MP4's artwork, or a hand-made PDF or zip](N2825-position-in-a-thumbnail.md)
- [N2840: after a loss, a name's flag was never raised again](N2840-lost-flag-is-never-raised-again.md)
- [N2841: on a long round trip, a firewall that cuts UDP flows stops sending](N2841-cut-udp-on-a-long-round-trip.md)
- [N2900: a flag that was lost, or had lapsed, sent mail to a name's former owner](N2900-absent-flag-is-taken-for-proof.md)
- [N2902: `sync` exited with 0 though a name's move was on no swarm](N2902-sync-hides-a-names-unsaved-move.md)
- [N2904: on a linked device, `fetch --after start` left out dropped mail that had a file](N2904-linked-reader-misses-a-dropped-caption.md)
- [N2940: a call for help missed a call that its sender had deleted](N2940-need-misses-a-deleted-call.md)
- [N2941: a team's mail went to a colleague's older group of that name](N2941-group-takes-a-later-teams-mail.md)
- [N2942: a follower that had slept posted to a signed-out device](N2942-woken-follower-posts-to-thief.md)
- [N2943: a restored registrar enrolled in another organisation](N2943-restored-registrar-joins-another-organisation.md)
- [N2944: the CSV of a board that was deleted does not say that it is partial](N2944-partial-boards-file-passes-for-whole.md)
- [N2945: a caller's other device omits somebody who said "safe" and was then removed](N2945-second-board-drops-a-safe-leaver.md)
- [N2960: a log that could not be read for a moment let its node retire](N2960-unreadable-log-ends-a-retirement.md)
- [N2961: a retiring member that was off at a restore was barred with the later mail](N2961-restore-bars-an-absent-leaver.md)
- [N2962: a folder with a fast clock undid another's `set-site`](N2962-fast-folder-undoes-set-site.md)
- [N2980: a clean PDF was refused for zeros after it, or for two numbers in its index](N2980-clean-pdf-is-refused.md)
- [N2981: in the web app, strangers' texts could fill a nearly full disk](N2981-strangers-texts-fill-a-phone.md)
- [N2982: going back during a slow restore opened the web app's store twice](N2982-back-opens-the-store-twice.md)
- [N2983: a test of drafts killed the browser too soon](N2983-draft-test-kills-too-soon.md)
- [N3000: a long text that went again alone was hidden from a reader who had only its head](N3000-long-text-alone-is-hidden.md)
- [N3001: a returning member does not hand over a file whose upload spanned the backup](N3001-hand-over-omits-earlier-parts.md)
- [N3003: an urgent message whose file was deleted goes again as an ordinary one](N3003-text-alone-loses-urgency.md)
- [N3004: a file is called saved when the swarm has only its caption](N3004-caption-passes-for-anothers-file.md)
- [N3020: a call for help missed a call that another device had answered](N3020-need-misses-call-answered-elsewhere.md)
- [N3021: after a drop, a call for help brings no deleted board back on another device](N3021-deleted-board-stays-gone-after-drop.md)
- [N3022: "safe" to a new call left an older call for help](N3022-safe-leaves-an-older-need.md)
- [N3023: a backup carried `delete --file` to a device in use](N3023-backup-deletes-a-file-elsewhere.md)
- [N3024: a group's timer was ignored once its setter had left](N3024-timer-lost-in-a-hand-over.md)
- [N3025: `group move-posts` gives a post the new group's timer](N3025-moved-post-loses-its-timer.md)
- [N3026: a new team took a name that the registrar used for another group](N3026-new-team-takes-a-used-name.md)
- [N3027: a backup made a true post a thief's](N3027-backup-makes-a-true-post-a-thiefs.md)
- [N3028: a timer opened a revoked device's roll call](N3028-timer-opens-a-thiefs-roll-call.md)
- [N3029: a backup carried `roll-call delete` to a device in use](N3029-backup-deletes-a-roll-call-elsewhere.md)
- [N3030: an admin who was demoted unawares calls the roll, and is not told that nobody can answer](N3030-demoted-admins-roll-call-exits-0.md)
- [N3040: mail that was saved on old disks was not sent again once the later ones were back](N3040-later-disks-cancel-the-resend.md)
- [N3041: `retire` barred a node that was lost in the middle of its hand-over](N3041-retire-bars-a-lost-node-in-mid-hand-over.md)
- [N3042: a restored directory carried out a cancelled retirement](N3042-restore-revives-a-cancelled-retirement.md)
- [N3200: one send before `new-history` made its sender forget mail that older disks had saved](N3200-send-before-new-history-forgets-lost-mail.md)
- [N3202: after `accept-loss`, an old list was served before its mirror had answered](N3202-old-list-is-served-before-its-mirror.md)
- [N3203: a change to an old list made its shard discard the mirror's later copy](N3203-list-forks-from-its-mirror.md)
- [N3204: `delete --file` on a file that a loss had taken hid its long text for good](N3204-deleting-a-lost-file-hides-its-text.md)
- [N3205: a member that returned before `new-history` kept the only copy of some mail](N3205-hand-over-before-new-history-skips-mail.md)
- [N3221: a call for help lost its note and position once its call was deleted](N3221-deleted-call-loses-note-and-position.md)
- [N3222: after an upgrade, a last "safe" turned into a call for help](N3222-safe-on-0-5-becomes-a-call-for-help.md)
- [N3223: an answer that was saved exited with 3](N3223-saved-answer-exits-3.md)
- [N3224: not even a reminder let a worker change their answer to a deleted call](N3224-reminder-no-longer-reopens-a-deleted-call.md)
- [N3225: a device that was restored before its owner enrolled never learned of that](N3225-earlier-device-never-learns-of-enrolment.md)
- [N3241: after a restore, a spent list of addresses stopped all mail](N3241-restore-revives-spent-addresses.md)
- [N3242: just after a new card was admitted, `status --wait` asked for that card](N3242-status-blames-an-admitted-address.md)
- [N3260: deleting a lone caption hid the file that came later](N3260-deleted-caption-hides-its-file.md)
- [N3261: a log that had been handed over was not offered after a second loss](N3261-log-is-not-offered-after-a-second-loss.md)
- [N3262: an unchecked log that could not be read was deleted](N3262-unreadable-log-is-deleted.md)
- [N3280: a message's head erased the text or file that a backup had brought](N3280-head-erases-what-a-backup-brought.md)
- [N3281: programs never got a backup's message that its mailbox no longer held](N3281-stand-in-never-reaches-programs.md)
- [N3283: deleting a lost file hid the long text that then came alone](N3283-deleted-lost-file-hides-its-text.md)
- [N3284: a batch's bad line hid a message that had failed](N3284-bad-line-hides-a-failure.md)
- [N3285: a refused `rejoin` replaced the invite](N3285-refused-rejoin-replaces-the-invite.md)
- [N3300: somebody who deleted their only roll call could not answer it again](N3300-deleted-only-call-cannot-be-answered.md)
- [N3301: a posted note was dropped if it was read again while its author's lock was being read](N3301-posted-note-is-dropped-when-read-again.md)
- [N3320: in mid-upgrade, `retire` barred a node that still had lost mail](N3320-retire-in-mid-upgrade-cuts-a-hand-over.md)
- [N3321: just after `accept-loss`, `check` said that the swarm has no members](N3321-check-finds-no-members.md)
- [N3340: some signed PDFs and Android apps were refused as if they might hold a location](N3340-signed-files-are-refused.md)
- [N3341: if one file of its first load failed, the web app said "Opening" for ever](N3341-app-opens-for-ever.md)
- [N3361: a folder that changed nothing brought an earlier retention back](N3361-idle-folder-revives-a-setting.md)
- [N3363: an idle folder made a replaced monitor's key work again](N3363-idle-folder-revives-a-monitors-key.md)
- [N3364: after one setting in mid-upgrade, a directory node could not go back to 0.4.0](N3364-directory-node-cannot-go-back.md)
- [N3380: a note and position went to a blocked caller whose call had been deleted](N3380-position-goes-to-a-blocked-deleted-caller.md)
- [N3381: a photo's position passed the check inside a signed archive](N3381-located-archive-passes-in-a-signature.md)
- [N3382: a call for help that had ended brought a deleted board back](N3382-ended-need-revives-a-deleted-board.md)
- [N3400: a long text that went again alone was hidden, if its head had survived and a part had not](N3400-damaged-part-hides-a-long-text.md)
- [N4041: the scripts' skipped days aged no mail](N4041-skipped-days-age-no-mail.md)
- [N4200: where UDP is policed, a worker now and then stayed with QUIC for a minute longer](N4200-unconfirmed-win-of-tcp.md)
- [N4008: a queued revocation was listed as "revoked"](N4008-queued-revocation-listed-as-done.md)
- [N4009: a deputy could take all-staff from the registrar](N4009-deputy-takes-all-staff.md)
- [N4012: with its swarm and every device lost, a saved post never arrived](N4012-restored-group-loses-saved-post.md)
- [N4015: a draft was stored in pieces](N4015-drafts-in-pieces.md)
- [N4016, and N4008's devices: a link and a sign-out were shown as done too soon](N4016-devices-shown-as-done.md)
- [N4017: the staff list showed a team that the person had left, and closing a team broke it](N4017-teams-differ-from-the-list.md)
- [N4019: an admin who had overruled a sign-out was told "you were removed"](N4019-sign-out-shown-as-removal.md)
- [In a storm, saved texts took up to 40 s to reach connected followers](N4021-a-storm-makes-followers-late.md)
- [N4030: ten members' scrubs filled a shared disk](N4030-scrubs-fill-a-shared-disk.md)
- [N4031 to N4033: three kinds of link carried no mail](N4031-links-that-carried-nothing.md)
- [N4034: after a loss, dropped mail that went again filled the quota](N4034-dropped-mail-fills-quota.md)
- [N4100: after an election, a swarm with three full disks answered no fetches](N4100-full-disks-after-a-new-history.md)
- [N4120 to N4122: three leads about losses](N4120-leads-about-losses.md)
- [N4123: a shard that went on from an old copy served mail that had expired](N4123-old-survivor-serves-expired-mail.md)
- [N4124: a node that returns late hands nothing over](N4124-late-node-hands-nothing-over.md)
- [N4140: an admin who left drew the next key](N4140-leaving-admin-draws-the-key.md)
- [N4141: posts went on though a full record could take no leave](N4141-full-record-hides-a-leave.md)
- [N4142: a post that was moved before the list had come lost its timer](N4142-moved-post-loses-its-timer.md)
- [N4180: a letter that was deleted before a backup counted as missing](N4180-deleted-letter-counts-as-missing.md)
- [N4201 and N4202: with one middle dead, a text took two onions](N4201-lone-text-takes-two-onions.md)
- [N4203: during a slow upload, a sound guard was now and then given up](N4203-probes-wait-for-the-pace.md)
- [N4204: after all relays had hung, a new follower could wait 8 s](N4204-false-round-trip-after-a-hang.md)
- [After many restarts of its guards, a follower of 20 groups can miss its five seconds](N4220-follower-of-groups-late-after-restarts.md)
- [N4221: in a crowd, a follower on TCP waits behind the handshakes](N4221-tcp-follower-waits-behind-handshakes.md)
- [N4260: a correction was ignored once its caller had gone](N4260-departed-callers-correction-is-ignored.md)
- [N4261: a book that had been lost counted as one that had revoked nobody](N4261-lost-book-revokes-nobody.md)
- [N4262: a file that was written with no timer got a later one, and was deleted](N4262-untimed-file-gets-a-later-timer.md)
- [N4263: a member's post missed the group's new timer](N4263-members-post-misses-the-groups-timer.md)
- [N4264: a loss brought a superseded order back alone](N4264-loss-brings-back-a-superseded-order.md)
- [N4265: the first sync after an upgrade and a loss never ended](N4265-first-sync-after-upgrade-and-loss-hangs.md)
- [N4266: `group list` showed a queued leave as "you left"](N4266-queued-leave-listed-as-done.md)
- [N4268: a deputy's timer from 0.6.0 is shown as in force, and is not](N4268-deputys-timer-waits-after-the-upgrade.md)
- [N4320: a mailbox with a lock could not be emptied while a file was held back](N4320-drop-refused-behind-a-held-file.md)
- [N4300: a registrar's spare device called a book whole that lacked a revocation](N4300-spare-registrar-vouches-for-the-book.md)
- [N4240: a disk with slow fsyncs refills very slowly](N4240-slow-fsyncs-starve-a-refill.md)
- [N4360: a paced copy kept a shard from taking mail](N4360-paced-copy-stops-a-shard.md)
- [N4361: nodes that share a disk each counted all its room](N4361-shared-disk-counted-many-times.md)
- [N4780: a repair filled a disk to its last megabytes](N4780-repair-fills-a-disk.md)
- [N4900: behind a full uplink, a waking follower waited for a crowd that only fetches](N4900-held-followers-wait-for-a-crowd.md)
- [N4038: replacing a forgotten passphrase took the invite](N4038-passphrase-needs-the-invite.md)
- [N4039, N4040: the check for locations reserved a gigabyte, and refused ordinary files](N4039-N4040-ordinary-files-are-refused.md)
- [N4440: three buttons failed in every language but English](N4440-translated-request-names.md)
- [N4035: a first photo stayed "Not sent" after the codecs had come](N4035-photo-waits-for-no-codecs.md)
- [N4036: after an outage, the web app waited a minute to send](N4036-browser-punishes-failed-handshakes.md)
- [N4480: a moved post lost its correction](N4480-moved-post-loses-its-correction.md)
- [N4481: a thief's correction replaced an order in programs](N4481-thief-revises-for-programs.md)
- [N4482: a message that never left was called delivered](N4482-unsent-message-called-delivered.md)
- [N4483: a feed's repeat sent an alert that had been withdrawn](N4483-repeat-sends-a-withdrawn-alert.md)
- [N4484: a fetch printed a thief's message under its owner's name](N4484-fetch-names-a-signed-out-device.md)
- [N4485: a loss revived words that another device had withdrawn](N4485-loss-revives-words-withdrawn-elsewhere.md)
- [N4486: a withdrawal that had been given up could never be sent](N4486-given-up-withdrawal-never-goes.md)
- [N4487: an Ogg voice note could name a place](N4487-ogg-voice-note-names-a-place.md)
- [N4342: with no CPU to spare during a move, a follower had a text after 8 s](N4342-starved-member-pushes-late.md)
- [N4520: a leader that hears its swarm ever later holds up its shard's sends](N4520-leader-that-hears-late-keeps-the-lead.md)
- [N4341: after every node has stalled, a request can wait 15 s](N4341-one-request-waits-long-after-a-stall.md)
- [N4580: a restored device cannot revise a message that was deleted before the backup](N4580-restored-device-cannot-revise-deleted.md)
- [N4640: a guard's stall was taken for a network that cuts UDP flows](N4640-stall-taken-for-a-cut-flow.md)
- [N4641: a sync trusted a revoked device for longer than in 0.6.0](N4641-sync-trusts-a-revoked-device.md)
- [N4489: a revision of a message that has gone from its sender's device forgets its timer and urgency](N4489-late-revision-forgets-timer.md)
- [N4490: a withdrawal without a letter hid a message that another device had sent](N4490-withdrawal-of-anothers-send.md)
- [N4620: a restarted member told systemd that it had started, before it had caught up](N4620-systemd-is-told-too-early.md)
- [N4840: by courier, a signed-out device's mail bore its owner's name](N4840-courier-names-a-thief.md)
- [N4841: a courier called mail complete while a message waited for its file](N4841-courier-hides-a-waiting-file.md)
- [N4842: a sync that was cut vouches for groups that it had not read](N4842-cut-sync-vouches-for-groups.md)
- [N4870: TCP won a trial that had sat through an outage](N4870-tcp-wins-across-an-outage.md)
- [N4871: a slow upload put a sound read guard in doubt](N4871-slow-upload-puts-read-guard-in-doubt.md)
- [N5020: a loss dropped a file whose text another device had corrected](N5020-loss-drops-a-file-corrected-elsewhere.md)
- [N5040: an order that no longer stood was listed as urgent mail](N5040-old-order-needs-you.md)
- [N5070: four slips in an inventory passed `fleet plan`](N5070-inventory-slips-pass-the-plan.md)
- [N5090: a loss silently dropped a text that another device had corrected](N5090-loss-drops-a-text-corrected-elsewhere.md)
- [A catch-up said that no message was left](slices-hid-what-was-left.md)
- [N6540: a second driver's copy brings a revoked device's mail without the revocation](N6540-second-driver-lacks-a-revocation.md)
- [N6541: a late file shows a thief's mail under its owner's name](N6541-late-file-names-a-thief.md)

## Bugs of 0.5.0

These counts are from before later fixes. Each entry is listed above, by its present status.

| Found | Fixed | Partly fixed | Open |
|---|---|---|---|
| By the search of 0.5.0 | 55 | 10 | 0 |
| Since | 248 | 13 | 13 |

Older bugs are not counted. Fixes caused 79 of the new ones: N2061, N2203, N2204, N2205, N2206, N2207, N2208, N2220, N2222, N2223, N2224, N2226, N2227, N2320, N2340, N2344, N2401, N2425, N2429, N2430, N2435, N2442, N2481, N2500, N2502, N2503, N2506, N2520, N2521, N2522, N2523, N2540, N2541, N2542, N2543, N2544, N2560, N2561, N2562, N2641, N2660, N2661, N2701, N2743, N2744, N2746, N2747, N2760, N2780, N2781, N2782, N2783, N2800, N2801, N2802, N2805, N2820, N2822, N2824, N2840, N2900, N2921, N3201, N3220, N3221, N3222, N3223, N3224, N3280, N3281, N3340, N3360, N3361, N3362, N3363, N3364, N3380, N3382 and N3400. There are also [leads that are not traced](../checks/leads-after-0.5.0.md), and [what the fixes cost](../checks/cost-of-the-fixes.md). The same mistakes were sought elsewhere in [swarms](../checks/other-places-swarms.md), [devices](../checks/other-places-devices.md), [groups](../checks/other-places-groups.md), [operations](../checks/other-places-operator.md) and [the web app and files](../checks/other-places-links.md).
