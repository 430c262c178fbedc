# N1922: the load's checker raised false alarms of order

Status: fixed

**Found by** a tester of the record (a model), as 417 alarms in the `losses` profile, and by a developer (a model), as four in one of two runs of `regressions/record/check`.

**Cause.** Mail that is stored again takes a new place, as promised. The checker did not know that a device sends lost mail again by itself.
Nor did it know that a repeated `send` may stay in the outbox: one exited 4 a second before a `drop`, and its long text turned up behind later mail.

**Fix.** The two rules on a mailbox's order pass over mail that a device first saw after a loss that may have taken it, and over a repeated file or long text that was dropped, if the repeat's command did not see it saved. The rule on one sender's order still covers the first kind.

**Cost.** Mail that survived such a loss is passed over too, since most resends leave no line in the record.

**Test.** The record with the four alarms now passes, and every plant is still found. The seven rules that had no plant now have one. The `losses` profile was not run again.

## The first fix excused too much

A second reader (a model) saw that two devices could now disagree unnoticed, though both had read after the same losses, and that any later drop excused a repeat.

Mail that may have moved is now compared between devices that took it between the same two losses. It is excused for coming late, but no longer excuses the mail behind it. A repeat is excused only if its device had not called it saved before the drop began.

Going by when a device first showed a message raised four false alarms in the `losses` profile. One device had taken five posts in commands that were killed, and showed them two restores later. So the checker now needs proof: a row is no older than its device, or than the mail in the rows before it.

That record, with three losses, now raises no alarm of order. With two resent posts swapped on one device it raises 11, where the first fix raised none. All 67 plants are still found. No plant shows the narrower excuses for late mail and for repeats.

It still raises one alarm of "file arrives", with either checker. A device called a long text lost just after a restore had taken it, and then waiting again. Its sender sent it again, and the reader's other devices got it. That was [a false alarm too](N2662-false-alarm-of-a-lost-file.md).

## A long text before urgent mail

Another run raised 35 alarms over one pair: a text of 35 kB was stored before a file that was written just ahead of it. The manual lets text overtake a file, but the checker allowed that to a long text only if it was urgent. This one was followed by urgent mail, which takes earlier text with it. The checker now allows just that case.

In the same run the day never began, probably because the browser asked for the web app before its host listened. It now waits for the host.

A third run never ended. Two members had been started on failing disks and had exited, as they should. The load starts such nodes again at a round's end, but that round waited for a `retire`, whose moves waited for them. It now starts them meanwhile.
