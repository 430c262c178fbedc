# `start-over` went back to an earlier retention

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** The retention was raised from 10 s to 30 days, every `data` folder was lost, and `start-over` brought back 10 s. Later mail expired early.

**Cause.** The only map left was the spare in `keys`. It was written when one of a list of fields changed, and the list, kept by hand, lacked the settings.
It also lacked hosts' duties, departures, the count of admitted nodes and accepted losses.

**Fix.** The whole map and roster are compared, less the few fields that change by themselves: where shards are, and onion keys. A new field is
kept unless somebody exempts it. The operator's folder stores every newer version whole, and needed no change. It costs two clones of the map for each update.

**Test.** `the_map_that_outlives_the_data_folder_has_every_setting_and_every_accepted_loss`, in `swarmpost-agent`.
