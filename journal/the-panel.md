# The panel

## The problem

The post was the one single point of failure. When its laptop was killed, nothing was accepted until a person ran `promote`. The cause was that any two tablets could accept an update, so only a poll of every tablet showed how far the
stream had got. The same cause kept a rebuilt post waiting for one absent tablet, and lay behind six open bugs.

## Options

A prototype was run through 300 storms of splits and power cuts on ten ledgers, with no operator.

| option | result |
| --- | --- |
| A spare promotes itself when it hears no post | Readers met a branch in 131 storms. |
| Three or five fixed posts vote | Not built. A post that is cut off from its spares must stop, though it reaches hundreds of tablets, and every update waits for a spare's round trip. |
| The post names a panel of its witnesses | Readers met a branch in 6, each after a forced step. |

The panel won, since its voters move with the post, and acceptance takes no extra trip. [The manual](../docs/design/panel.md) has its rules.

## Where the product departs from the prototype

| the prototype | the product | why |
| --- | --- | --- |
| A newcomer counts once all but one have saved the panel. | Once two have | Any two meet any set of all but one. A post can then lose two of four neighbours at once, and replace them with no forced step. Only a new term needs all but one: the model strands an update if two will do there. |
| A panel is made up to three from the roster. | The post is the third. | An absent stranger's seat never comes. The post's does, so a post with two neighbours can replace one. |
| A post that loses its panel names another in the same term. | It opens a new, forced term. | A sure opening then bounds its parent's marks whatever happens later, so a bare number needs no notice. Otherwise that would have needed a fact for each forced panel. |
| No rule for a wiped voter | A member is a number and a random name for its disk. | A wiped voter has forgotten its promises too, so "vote once you have caught up" is not enough. As a stranger it goes through the rules that exist. |
| Voters are checked against the roster. | The panel carries their keys. | A spare's roster is often older than the post's newest neighbour. |
| Members flood their silence. | A spare asks, and they reply. | A site with no spare sends nothing, and the same question serves for handing back. |
| A takeover goes to the next million. | To the next thousand | A promotion on the other side of a split then outranks it. One more than the old count would lose to a post that merely reboots twice, which would stop the site while it fetched. |

The model takes random walks over the real chair. It catches each of ten weakened rules, the hardest at its 748th walk, and stranded nothing in 30,000 walks with the rules whole.

## One order of posts

Terms were ordered by their counts, and promotions by their ages. Where the two disagreed, the winner [branched from itself](bugs/last-promoted-post-branches-from-itself.md) or had [the earlier places](bugs/restart-outranks-a-later-promotion.md).
Now the highest term wins, and `promote` always opens one. That deleted ages, appeals and yielding. Two promotions made apart still have one count, and the later by the clocks wins, so the usual case is as it was.
What is given up is the case in which the earlier side has also restarted.

## Wrong guesses

- A damaged end of a log would show in the store's count of damage. At a start it does not, since it looks like a torn write. So any lost packet beyond the end takes away the vote, until it has been fetched again.
- With ages gone, a promoted node that was still waiting for answers outbid a later promotion when they met. It now gives way to a ballot that the clocks call later.
