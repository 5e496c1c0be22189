# A link that has slowed, and counts as shared, claims its old rate
- State: open
- Kind: promise
- Case: kept trial 5000342, in one build
- Found by: a developer (a model)
- Test: `TestASharedLinkDoesNotClaimARateThatItHasLost` in `internal/protocol/link` (skips while it shows)

**How it shows.** A link fell from 200 to 40 under a light load. Over a minute the post's bound crept back to 190, though both meters read 40. When the load rose, a tablet was 5.1 s late.

**Cause.** A shared link's allowance may rise to the fastest rate that its meter has ever been sure of.

**Why it is open.** That memory is meant for crowds, whose meters read too low. Letting it lapse has not been tried on them.
