# When the panel dies with the post

## The problem

An update is accepted on two receipts from a panel of four, so a takeover needs three answers. If the post and two members died together, the site waited for one of them, or for `promote`.
When a tenth of the tablets die at random with the post, that is 5.2% of cases. When a mast falls it is nearly all, since the panel is beside the post.

Take two runs. In one, the post and two members are dead. In the other they are only cut off, and go on accepting. The mesh tells a spare exactly the same in both.
So a rule that goes only by the mesh, and forces a term in the first, strands what the post accepts in the second. That is one of the likeliest splits: the command post's tent loses its link to the site.

## Options

Only the last was built. The shares are computed for independent deaths of a tenth.

| option | no takeover | after a fallen mast | price |
| --- | --- | --- | --- |
| Before: 2 receipts of 4, and 3 answers | 5.2% | never | |
| 3 receipts of 5, and 3 answers | 0.86% | never | Every acceptance waits for the third receipt. |
| 3 receipts of 4, and 2 answers | 0.37% | never | The same, and a post that loses two members at once must force a term. |
| 4 receipts of 7, and 4 answers | 0.27% | never | Acceptance waits for the fourth, often from two hops away. |
| Members far from the post | 5.2% | as usual | Any two dead members stop a takeover, so only one may be near. Every acceptance then waits for a far receipt, and no node knows how far a mast reaches. |
| Force a term on most of the roster, after a wait | none | after the wait | Every longer split of the tent makes a branch. |
| The same, and a post stops unless it hears most of the roster | none | after the lease | No branch, if clocks keep their rates. But the tent accepts nothing, nor does a post whose site is mostly switched off. |
| **Force a term on most of the roster, if something there waits for a post** | none | 15 s for a publisher | A branch where both sides of a split have something to publish |

This entry once recommended three of five. That was the wrong question: it slows every update, and leaves the commonest case as it was.

## What tells the two runs apart

The publisher does. One that reaches a working post has no reason to turn to a spare. So a client that finds no post tells the spares, and a spare goes without the panel only on such a word.
In the first run that comes at once. In the second it never does, or it comes from a publisher that would otherwise wait until the split heals.

A bridge that stands by cannot know whether its broker has anything, and crews' reports wait in every split. They are weaker signs, so they get a minute, and ordinary reports five. Those two times are a judgement, and were not tuned.

Signed consents from 6,000 tablets would be about 500 KB at the spare in each round. So the count is summed on its way up, unsigned, and only the poll that follows has signatures.

## Figures

Each is one run. Before, none of these could end without an operator.

| run | no acceptance for | notices |
| --- | --- | --- |
| Seven real nodes. The post and two of its panel are killed, or frozen. `publish --follow` and the MQTT bridges give every line once, in order. | 15.3 s | 0 |
| The same, with only a bridge that stands by at the spare | 60.4 s | 0 |
| Simulated: 800 nodes at 300 packets/s lose the post, the five nearest and a tenth of all. The spare is over 100 hops away. | 19.3 s | not counted |
| The same with 6,000 nodes at 5 packets/s, and the spare 8 hops away | 19.3 s | not counted |

In the other run, a tent of four nodes is cut off from five for 240 s. The publisher sends 5 updates a second, and reaches both sides.

| | before | now |
| --- | --- | --- |
| Nothing waits on the larger side | No takeover and no notice | The same |
| A crew there sends an urgent report: it is published after | 231 s | 51 s |
| In that run, the updates that the larger side has got by 10 s before the heal | 0 | 849 |
| Readers that are told of a branch | 0 | The tent's 4 |

So the branch buys the larger side its own alarms and the stream. The tent pays: a publisher that reaches both sides turns to the higher term, and the tent gets those updates only at the heal.

## What failed

- The first version let any takeover do without the panel 15 s after its bid, if it then had most answers. A candidate that had waited through a split forced its term at the heal, just before the panel's answers came.
  An old test caught the branch. The panel now gets 8 s afresh when the answers first become a majority, and when a newer panel turns up.
- The checker went on judging the tent's tablets by `rate` after the role had left their side. A late move across a split now starts a new judged time, as a promotion does. A takeover from a dead post starts none.

## What is left

A site on which half of the roster is switched off has no majority, and still needs `promote` if it loses the panel.
