# A crew with two ways in fetches a part of its history over both, and the site misses `rate`
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), with [drawn returns](../what-the-governor-may-believe.md)
- Test: `TestTrialsThatOnceBrokeAPromise`, with `crew-with-two-ways-in.yaml`

**How it shows.** Three tablets return together behind two links of 60, and a reader of the newest updates makes them jump. They then gain 90 packets a second, and hold the post to 65% of the cut. About one drawn return in twenty fails like this, and one broke `admission`.

**Cause.** The gap comes by the fetcher, in plain packets. Each tablet at a way in chooses for itself which to order there. By reading, nothing keeps both from choosing the same ones. The copies have not been counted.

**Fix.** [A reader's jump moves the live run, and leaves the scheduler on the backlog](../a-jump-keeps-the-scheduler.md). On 11 seeds the crew gains 87 to 91% of its flow, from 60 to 64%.

**What it cost.** About 160 lines. The wire is unchanged.
