# A report comes twice after the post returns on an old disk whose reads fail
- State: fixed
- Kind: wrong
- Case: campaign seed 4611686018523398382, N3
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise`

The post restarts on an old disk at 13.5 s, while two tablets are cut off. All its reads fail from 17.3 to 20.6 s, and it is promoted as they begin to.
One tablet's report is delivered as number 188 at 15.3 s, and in a later term as 1213 at 25.2 s. Neither is marked as recovered. That breaks `prefix` and `reports`.

The trial sends old reports again under their keys, and it is [the same bug as a tester found with failing reads alone](failing-reads-publish-a-retried-report-twice.md).
With its own seed and 12 others, the trial failed 5 times before that fix, and never after.
