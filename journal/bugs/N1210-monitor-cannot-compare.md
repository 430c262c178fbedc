# N1210: a status from the monitor's folder misses a restore, on a network of the default size

Status: fixed

**Found by** a tester (a model), who was asked to break the fix for N1043.

**How it showed.** A status from the monitor's folder saw a saved message. Every node went back to a backup, and the next status said Healthy. With the operator's key, or with 12 shards, it told of the restore.

**Cause.** A node takes only 1 KiB from any key but the operator's, and the noted entries of over about 220 shards are more. The status took the failure for an earlier release's silence.

**Fix.** A monitor's folder asks in batches that fit. Raising the limit would have let a stolen monitor's key make nodes hold large requests.

**Cost.** Such a status makes 8 to 32 of these requests for 960 shards, where it made one.

**Tests.** `restores::a_monitors_folder_goes_on_noting_…`, in the operator's tests, and `regressions/operator/monitor_key_cannot_compare`.
