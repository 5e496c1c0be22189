# A post that dies as it takes its role back costs its stand-in the role

- State: fixed
- Kind: promise
- Case: campaign seeds 95010121 and 95011801
- Found by: the campaign
- Test: `TestAStandInKeepsTheRoleIfThePostDiesAsItTakesItBack` in `internal/protocol/ledger`

**How it shows.** One spare stands in, and is healthy. Nothing is accepted for 3.5 s in one trial and 4.8 s in the other, and then another spare is the post. The checker calls that takeover needless. Nothing is lost.

**The cause.** The first post had bid for its role back, at 41.27 s and at 42.84 s. It died 0.2 and 0.7 s later. A bid ends the stand-in's term, so the site then had no post.
The checker knows a post only by what it acknowledges, and this one acknowledged nothing.

**What was tried.** [A patch](../lost/checker-hears-of-bids.patch) has the simulator record each bid, and both trials then pass. It was turned down, since it excuses a takeover on a node's own word.

**Fix.** The post that made the last marked packet has the first turn to bid, so the stand-in takes its own role back. The checker is unchanged. Trial 95010121 is kept; in the other, the post no longer dies at that moment.

**Cost.** The pause of about 3.5 s stays. It is that of any post's death, since nobody can tell sooner that the bidder is not accepting.
