# N6029: a cut-off site handed over an order that a removed poster had written

Status: fixed

**Found by** the tester of losses (a model).

**How it showed.** A site was cut off, and its loss accepted. An admin removed a poster, whose device reached only that site and corrected an order there. When the cut healed, members had those words on top.

**Cause.** Readers showed every post that was marked as handed over, on the ground that it was older than any removal. A cut-off site goes on saving after the loss.

**Fix.** The leader marks mail as handed over only if it was first saved before the epoch that lacks it began. Later mail keeps its date, and readers judge it by its new place, as they do any post.

**Cost.** A post that somebody saved at such a site, and who was removed before it was handed over, is passed over even if the removal came later. Its author could not have sent it again either.

**What was guessed wrong.** The first test set a leader's clock ahead instead of cutting a site off. Nodes date mail by the network's time, so that showed nothing.

**Test.** `lost_roll_calls::what_a_removed_poster_saves_at_a_cut_off_site_…`.
