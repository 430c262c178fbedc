# N23: `fetch` repeated messages after a signal or a full disk

Status: fixed

**Found by** the tester of the device (a model). The case of `kill -9` was known, as K16.

**How it showed.** SIGTERM beside a slow reader repeated 18 of 300 messages, and a log on a full disk 59 of 100. Both left half a line.

**Cause.** 32 kB was written at once, and marked all or nothing.

**Fix.** Each message is written alone, and marked at once in `printing.lock`; the store takes the marks a batch at a time. A line is begun only when the pipe has room for all of it,
so a signal finds the printer waiting between lines. The start of a line that a file could not take is cut off again.

**Cost.** Three system calls for each message, and no more fsyncs. A line that is larger than its pipe is still torn if its reader stops and a signal comes; it is printed whole the next time. A power cut can still repeat a batch.

**Tests.** `a_fetch_that_is_stopped_at_a_full_pipe_repeats_and_tears_nothing`, `a_log_that_runs_out_of_room_has_each_line_whole_and_once`, and `regressions/device/stop_with_slow_reader` and `output_disk_full`.
