# N2404: after the retention was shortened, fresh lost mail was taken for expired

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** A text was lost at 57 of its 80 s, and its sender never sent it again. It takes a retention of under about five hours.

**Cause.** The directory's time moves in steps of up to an hour. Mail that is saved just before one seems that much older. The rule allowed only for the steps of the new retention.

**Fix.** It also allows for the step that was in force when the mail was saved.

**Cost.** Mail that a shorter retention ended within that step can be sent again after a loss.

**Tests.** `a_shorter_retention_makes_no_mail_older_…`, in `swarmpost-map`. The tester's script is now right, and at over three minutes is left out of CI.
