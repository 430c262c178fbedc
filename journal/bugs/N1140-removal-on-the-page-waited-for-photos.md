# N1140: a removal on the page waited for photos, and a later post overtook it

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** While photos for another conversation were being prepared, an admin removed somebody on the page and then wrote a post. The removed person read it, in three runs of three.

**Cause.** N930's fix. The page stored a removal only once all that waited was queued.

**Fix.** A removal, or another admin's demotion, is stored at once. Neither strands a post.

**Cost.** The removed person does not get a photo that was still being prepared, just as they do not get a queued one.

**Test.** `regressions/device/page_removal_waits_unqueued`.
