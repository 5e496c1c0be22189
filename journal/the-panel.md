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

The model takes random walks over the real chair. It catches each of twelve weakened rules, the hardest at its 834th walk, and stranded nothing in 200,000 walks with the rules whole.
In 300 storms like the prototype's, with a wiped disk added, 31 had a forced term, and readers met a branch in 3 of those.

## How long a takeover takes

These are single simulated runs, from the post's power loss until the spare accepts, under load and with 2% loss. Each row adds one change.

| design | a chain, spare 100 hops away | two rows, spare 100 hops away | a corridor of 300 |
| --- | --- | --- | --- |
| Five trips: consent, ballot, answer, panel, seat | 7.96 s | 9.16 s | 4.86 s |
| Ask sooner under load, hurry the new panel, and wait for no answer beyond the panel's | 7.71 s | 8.21 s | 4.56 s |
| Three trips: voters remember the spare as a bidder, in place of seats | 6.26 s | 6.31 s | 3.96 s |

A corridor of 800 went from 5.25 s to 4.2 s. With the spare beside the post it is about 3.4 s, with 25 nodes or with 6,000. Of that, 3 s is the silence. It was kept, since a post whose links all drop for 2 s needs 3.1 s to be heard again.

Another way to save two trips is to put the ballot in the canvass, and let the panel enact it. That was not built: any relay could then enact it alone, and depose the post.
The bidder has a price too. If a node dies between its voters' answers and its opening, nobody can be sure that it opened nothing. At first the site then waited for a promotion,
which the campaign showed to be a hang from one fault. The next spare now forces its term after 15 s, so that costs 25 s in the test, and the trial that showed it has a longest wait of 39 s. [That was later cut](signs-of-life.md).

Two hours of 5% churn on sites of 48 caused no takeover. In two hours with each of the post's four links flapping there were three, each when all four had been down together for 3 s.
Under churn the median time to accept was the same as before to within 1 ms on three sites. Frames per delivery rose by up to 0.8%, and by 4% with flapping links and a thin stream.

## One order of posts

Terms were ordered by their counts, and promotions by their ages. Where the two disagreed, the winner [branched from itself](bugs/last-promoted-post-branches-from-itself.md) or had [the earlier places](bugs/restart-outranks-a-later-promotion.md).
Now the highest term wins, and `promote` always opens one. That deleted ages, appeals and yielding. Two promotions made apart still have one count, and the later by the clocks wins, so the usual case is as it was.
What is given up is the case in which the earlier side has also restarted.

## Wrong guesses

- A post that is back would soon be within 256 packets of the mark. At full load it sat 290 behind for good, and never took the role. It now times its lag in seconds, and allows more as it waits.
- A hand-back would be nothing to the governor. But every lagging tablet took the new term for a return from away, and stopped steering. The new post ran at 870 packets/s on a cut of 163. They now steer on, if the old post was just heard.
- A spare with its panel's consent would have witnesses. Two members of a panel of three are enough to open a term, and not to accept.
- A post that waits for seats should refuse offers. The wait is usually milliseconds, so it refused just after saying that it accepts.
- A damaged end of a log would show in the store's count of damage. At a start it does not, since it looks like a torn write. So any lost packet beyond the end takes away the vote, until it has been fetched again.
- With ages gone, a promoted node that was still waiting for answers outbid a later promotion when they met. It now gives way to a ballot that the clocks call later.
