# A key's metrics miscount (open)

**Found by** testers of monitoring, at 4ade88f4. Each showed in every run.

| Name | How it showed | Cause | A cure to try |
|---|---|---|---|
| `outage-misses-no-votes` | A validator that was cut off for 58 rounds counted 2 as missed, which is below the alert | It counts a round as it enters the next, and a returning node leaps | Count the rounds that a caught-up node passes over |
| `rewards-count-again-after-sync` | A node that synced from nothing counted its key's old rewards and blocks again | It counts from the block at which it starts | Count no block whose slot began before the key came |
