# An upload that took more than a day never ended

Status: fixed

**Found by** the tester of long runs (a model). A worker had a link every second day, each time for 40% of a file. After seven visits the file had crossed the link 2.8 times and was still queued.

**Cause.** A head could claim only parts under a day old, though the swarm kept them for 15. After `PartsMissing` the device sent every part again, unasked. The pieces of a group's first record had the same fault: they lapsed after two days.

**Fix.** A probe finds any part that is still in the log. When the head comes, the leader appends its old parts again from its own log (`leader/parts.rs`). After `PartsMissing` the device probes, and sends only what is gone. A first record's pieces wait a retention.
Letting the head claim old parts where they lie would have been simpler, but the bulk lane expires in order, so one such head would keep a shard's expired mail on disk for 15 more days.

**Cost.** Old parts are stored twice until the first copy expires. The leader reads up to 4 MiB on its own thread for one request, and answers `Busy` if more is left. No format changed.
Parts still expire 15 days after they were sent, so an upload whose visits never add up to the file within 15 days does not end.

**Tests.** `expiry::parts_wait_for_their_head_…`, `uploads::a_late_head_keeps_no_expired_mail_on_the_disk`, `uploads::an_old_part_that_no_disk_can_read_…` and `records::the_pieces_of_a_first_record_…` in the member;
`outbox::an_upload_over_many_days_…` in the simulator. The first replaces `parts_more_than_a_day_old_must_be_sent_again`, which asserted the bug.
