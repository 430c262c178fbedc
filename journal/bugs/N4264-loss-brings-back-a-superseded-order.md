# N4264: a loss brought a superseded order back alone

Status: fixed

- **Found by** a tester (a model).
- **How it showed:** A laptop gave an order, and a phone corrected it. The swarm lost both. The laptop sent its post again, and members who had fetched neither had the first words on top until the phone connected.
- **Cause:** Each device sends again only what it wrote.
- **Fix:** A device that sends a superseded post again also posts the words in force, as a reminder under their own version. If those are deleted, it gives the lost post up, and says so.
- **Rejected:** Giving up every superseded post. Members would then have no order at all while the other device is away, and each loss would fail messages whose corrections go anyway.
- **What is left:** A device that never heard of the correction cannot know, and nor can a node that hands old mail over. Members are then where they would be if the correction had not left yet.
- **Test:** `versions::a_loss_brings_no_order_back_…`.
