# A far loop searches again after its minute, and is 6 s late
- State: fixed
- Kind: promise
- Case: `lake-far-61102`, flat out
- Found by: a run on new seeds
- Test: `TestOnlyAClimbPastTheLastAnswerStartsASearch` in `internal/protocol/admit`

**How it showed.** The site got 0.851 of its cut at a p99 of 6.1 s. It depends on timing: a later build got 0.943, and an unrelated change to the scheduler brought the same two figures back.

**Cause.** A search plans 30% past the cut. On a long loop the repairs then take seconds, the post pauses, and what arrives falls. So the plan ended at 238 on a cut of 278.
It climbed back, and a climb of 15% was taken for a new cut. The second search fell at 69 s.

**Fix.** A climb is a surprise only once it is 15% past the last search's answer. That covers a plan that falls after the search. For one that falls during it, the search must answer from its highest peak.

`bridges-far-61101` broke `delay` in the same sweep. That did not show again, and is not traced.
