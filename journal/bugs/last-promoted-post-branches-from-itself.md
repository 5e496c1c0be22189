# A post that was promoted last renumbers its own updates when a split heals
- State: fixed
- Kind: wrong
- Case: seeds 43011987 and 43015170
- Found by: the campaign
- Test: `TestTheHighestTermWinsUntilTheOperatorSaysOtherwise` in `internal/protocol/ledger`

**How it shows.** A spare is promoted on one side of a split, and the post is then promoted on the other, and accepts several hundred updates. At the heal it opens a term that forks before those, and recovers them under new numbers.
The checker says that `prefix` is broken, since no promotion lies between that post's two terms.

**What is known.** With [that one rule](K38.md) switched off in a trial build, both seeds keep every promise. So each reader had its notice, and each update came once.

**Cause.** Terms are ordered by their counts, and promotions by their ages. The two orders can disagree. In seed 43011987:

1. The spare and the post outbid each other until the split. The spare's last ballot, 15000001, does not reach the post.
2. The post is promoted again, opens 14000001 after update 522, and accepts 536 updates. The spare opens 15000001 at the same place.
3. At the heal every node enters the newest term that it hears of, which is the spare's. The post's updates are now a branch. One tablet's reader has its notice before the post has heard anything.
4. The post learns that its promotion is the later, and takes over with 16000001. A new term builds on the newest, so its own updates come back as recovered.

Seed 43015170 is the same, with terms 2000001, 8000001 and 9000001. In both, the spare's term is empty where the post builds on it.

It is no regression. Seed 43011987 passes at 84a17ed because there the post happens to make the last bid before the split, and the spare never opens a term. The other seed fails there too.

**Why it stayed open.** These were weighed, and none was built.

| option | why not |
| --- | --- |
| The post builds on its own last term | A candidate's history is the newest term's, and its poll, its refill and its opening all rest on that. Tablets that had entered the spare's term would also branch a second time. |
| Nodes stay in their term until the two promotions have been compared | A node's term would no longer follow from its facts alone, and a dead rival would leave the sides apart. |
| The later promotion takes the higher count | It cannot know a ballot that it has not heard, and clocks may be wrong. |
| The checker allows a branch when a rival's term lies between the post's two | The product would be no better, and the rule that guards against a fork at a plain restart would be weaker. |

**Fix.** There is [one order](../the-panel.md#one-order-of-posts): the highest term wins. Step 4 is gone, so the winner keeps its term and its numbers. An operator who wants the other promotes it again.
