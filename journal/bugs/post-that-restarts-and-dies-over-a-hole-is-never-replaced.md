# A post that restarted and soon died was never replaced, if an old packet was lost everywhere
- State: fixed
- Kind: hang
- Case: `order6/post-that-restarts-and-dies-over-a-hole-is-never-replaced`
- Found by: an independent tester (a model)
- Test: `TestASpareTakesOverFromAPostThatRestartsAndDiesOverAHole` in `internal/protocol/ledger`

**How it showed.** The post restarted, and died 6 s later. The spare had been ready, and 45 s later it still waited.

**Cause.** The spare noted [the holes that the post has too](one-lost-packet-ends-all-takeovers.md) under the term's name, and a search in the new term takes 15 s.

**Fix.** A hole stays noted until some of it has come, and is carried into later terms of the same post. Another post may have the packets, so there the spare asks again.

**Cost.** If the post gets the packets back as it restarts, and dies before the spare has any of them, the spare takes over without them.
