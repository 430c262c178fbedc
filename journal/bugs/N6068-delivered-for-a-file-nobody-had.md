# N6068: "Delivered" was shown for a file that no device had had

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** A reader gave up a held file with `delete --file`, and later restored a backup. Their next letter confirmed the message.

**Cause.** A record whose file is deleted has no parts, and so passed for a whole text.

**Fix.** Such a record confirms nothing, whether it comes from another store or its sender repeats it. A file that was whole has been confirmed by the device that fetched it.

**Cost.** If that device never wrote again, a file that it fetched and deleted stays unconfirmed.

**Test.** `revising::a_file_that_was_given_up_is_not_delivered_by_a_restore`.
