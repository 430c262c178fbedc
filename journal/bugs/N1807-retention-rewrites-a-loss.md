# A change of retention changed what a loss had taken

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** Mail expired, the retention was lengthened, and a loss brought that mail back. The tester reasoned that a shorter retention would cancel the resend of lost mail.

**Cause.** One life, that of the latest epoch, stood for all earlier times.

**Fix.** The directory notes in the map each life under which its clock has advanced, and until when. A stub is judged by the lives up to its loss.
Keeping the longest life was rejected on paper: it would never fall again. A life in each epoch would have changed a format that 0.5.0 reads.

**Cost.** One row in the roster, and one in the map once the retention has changed. A change loses up to one step of the directory's clock.

**Test.** `a_loss_is_judged_by_the_retentions_before_it_and_by_no_later_one`, which has both directions.
