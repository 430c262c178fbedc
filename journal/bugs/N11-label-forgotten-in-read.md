# N11: other content under one label was `Saved` and hidden, after a `labelled_id` in a read

Status: fixed

**Found by** the tester of the library (a model).

**How it showed.** A program took its ID inside `Client::read`. Its second report under that label was `Saved`, and the reader only ever got the first.

**Cause.** `labelled_id` looked like a query but recorded the label, and a read threw its writes away in silence.

**Fix.** The label is tied in the transaction that queues, and any write inside a read is an error. [N10's entry](N10-id-belongs-to-the-bytes.md) has the mechanism, its cost and its tests.
`regressions/library/label_forgotten_in_read` is right.
