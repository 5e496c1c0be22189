# After a restart of the post, the other `cot-in` repeated the events that had been on their way
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review, with a load of an independent tester (a model)
- Test: `TestANewLeaseLetsNoRoutineEventGoUntilThePostHasDeliveredWhatItHad` in `internal/api/bridge/cotin`

**How it showed.** In a load with two bridges on one group, the post was killed, and 7 markers from that moment came twice. On a very busy machine 983 did, after a restart of a bridge too.

**Cause.** From the code: a post that starts again gives the lease to whichever bridge asks first. That one let its events go as soon as the post accepted, when the post had yet to deliver the end of its log. A holder also went ahead while the other bridge was still publishing, and did not look again.

**Fix.** Even with the lease, withheld routine events wait until the post has accepted for three seconds, and no late copy has appeared for as long.

**Cost.** A group's events that waited through an outage of the post go three seconds later.
