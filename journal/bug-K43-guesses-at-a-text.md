# Sizes and hashes can test guesses at a text

Status: open

**Known** from the documents' caveats. No fix was built.

- A head is compressed and then padded, so one that repeats a secret is shorter. Padding to the plain size would undo the compression.
- A deleted message that was sent under a chosen ID leaves a hash of its content, which is how other content under that ID is refused. Whoever has the device's key can test a guess with it.
- The page's secret is in its path, and so in the browser's history. It is worthless once `ui` ends. A cookie would go to every port of 127.0.0.1.

**Test**, expected to fail: `open_k43_…` in `swarmpost-envelope`, for the first. The others have none.
