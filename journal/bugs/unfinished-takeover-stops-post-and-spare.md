# A takeover that is cut short leaves both the post and the spare waiting
- State: fixed
- Kind: hang
- Case: `order2/unfinished-takeover-stops-post-and-spare`
- Found by: an independent tester (a model)
- Test: `TestATakeoverThatLosesThePanelGoesOnFromThePostsOwnLog` in `internal/protocol/ledger`

**How it shows.** It takes several faults, one of them timed (the spare and a second member lose power between its ballot and its opening). The tester saw this: the post with its whole log, the only spare and four tablets were in reach for 75 s, and nobody accepted. The post was `fenced` and the spare `waiting for promote`, both in term 1. 89f110f passes.

**Cause.** The spare's ballot fences the post, which then needs the panel's consent. The spare has no term of its own to resume.

**Fix.** A deposed post that has forgotten nothing *cedes* its term: its answer lists its rivals. A candidate that is one of them goes on from its log, on the answers and seats of all of them, just as the post itself could have.
Both add to that list any other node to which they have given a promise since.

**Cost.** If that post has restarted, the candidate gives other tablets the same 30 s that it would have. The panel's model does not have this rule.
