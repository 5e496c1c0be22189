# A gate lent three of its four links to a returning district, and the post slowed for the gate
- State: fixed
- Kind: promise
- Case: its test
- Found by: a tester (a model)
- Test: `TestAGateKeepsTheLinksThatItsStreamNeeds`

**How it showed.** Fourteen tablets returned behind two that had stayed, on links of 100 under a load of 170. On four seeds of 14 the post slowed, and everybody else was up to 19 s stale.

**Cause.** A tablet that is nearly the only way to those that are behind does not keep apart from them. It therefore counted its links to them as supply, though they bring it nothing. With three of them, it had 99 packets a second left for the stream.

**Fix.** A gate lends a second slot only while its links to current peers still carry the stream (`isDoor` and `spares` in `peers/returning.go`). The post now slows on none of the 14 seeds.

**What it cost.** The district is current later where the post used to stop for it: in 89 s from 55 on one seed, and in 109 s from 80 on another. It can [still gain too slowly](district-behind-two-gates-slows-the-post.md), and on later builds the post [slows for the district itself](post-trickles-for-a-district-behind-gates.md) on some seeds.
