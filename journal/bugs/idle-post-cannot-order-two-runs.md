# On an idle site, an old report can keep its subject though its tablet has heard the post since

- State: fixed
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestARunThatHasHeardAnIdlePostFollowsEveryEarlierOne` in `internal/lab/sim`

A tablet that is cut off sends the urgent report A, which a neighbour keeps. The tablet is emptied, hears the post for 6 s, sends B on the same subject, and stops. The neighbour then brings A.
If the post accepted nothing in between, the state ended without B in 12 runs of 16. With two updates a second it had B in all 16.

[The earlier entry](order-of-two-runs-is-not-always-kept.md) calls this a tie that nobody can break, since the opposite order gives the same messages. That is so only because an idle post's mark stands still.
Let the post number its pulses, and let ranks and horizons have that number after the mark. B's horizon is then above all that A can have heard, just as on a busy site.
The opposite order would be guessed wrongly, but there the later run never hears the post. That limit is upheld, and a busy site has it too.

**Fix.** A value must now rank above its horizon, and not only at it. On an idle site B's own acceptance makes the higher mark, and a statement then follows B. That needs no new field in ranks, as numbered pulses would.
The post's answer also has its latest mark, so on a busy site nothing waits.

That alone put two statements into an ordinary cold start, where the first reports tie with a horizon of nothing. So until a site has a mark, the post's start counts as one.

**The price** is one empty update for each value that a run signs before anything has been accepted since it began.

**What is left.** The tablet must live until it hears that B was accepted, and its statement has left. Numbered pulses would not need that. And on a site that has never accepted anything, two starts of the post count as the same mark.
