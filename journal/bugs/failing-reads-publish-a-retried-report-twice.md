# Failing reads publish a retried report twice
- State: fixed
- Kind: wrong
- Case: history/failing-reads-publish-a-retried-report-twice, N3
- Found by: an independent tester (a model)
- Test: `TestTrialsThatOnceBrokeAPromise`

A restarted tablet sent 40 reports again under their keys while the post's reads failed. About 30 came twice.

**Cause.** A failed read emptied the post's index, and the old log could not be read to fill it. Each report said that it was no older than its retry, so the post took it as new.

**Fix.** The post takes no report as new while its index lacks packets that its disk has only failed to read. Reports wait for that time.
A post that never had some history still goes by the retry's age, if the tablet has forgotten the key. Otherwise it could take no SOS that has a key.
