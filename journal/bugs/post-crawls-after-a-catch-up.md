# After a catch-up, the post takes ten seconds to regain its rate
- State: fixed
- Kind: promise
- Case: kept trial 930043-seed-809, part of N122
- Found by: that trial, when other changes moved its timing
- Test: `TestGivingUpFeedersDoesNotHoldThePostToTheFlowOfACatchUp` in `internal/protocol/admit`

**How it showed.** A tablet was current just in time, and the site then got 81% of its cut.

**Cause.** The tablet's ceiling had made the stream a trickle. When it went, the post had feeders given up, and then kept to the trickle's limit. That started from the 13 a second which the ceiling had allowed, and rises by 9% a second.

**Fix.** It starts from what the mesh has been seen to carry. The trial then passes on 20 other seeds of 20.
