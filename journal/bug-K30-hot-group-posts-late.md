# In a storm a post takes over five seconds to reach followers

Status: open

**Known** from the scenario `hot-group`: up to 5.7 s at p99, where 0.2.0 took 1.8 s, and 14 s with starved storage.

The cause has not been traced, and no fix has been tried. It takes timed runs of release builds on a quiet machine.
