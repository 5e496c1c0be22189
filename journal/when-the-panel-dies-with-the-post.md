# When the panel dies with the post

## The problem

An update is accepted on two receipts from a panel of four, so a takeover needs three answers. If the post and two members die together, the site waits for one of them, or for `promote`.
When a tenth of the tablets die at random with the post, that is 5.2% of cases. It is more if they die by place, since the panel is beside the post.

## Why most of the roster is not enough

Take two runs. In one, the post and two members are dead. In the other they are only cut off, and go on accepting. A spare hears exactly the same in both, however many tablets answer it.
So a rule that forces a term in the first does so in the second, and strands what the post accepts.

That is a forced step, so the checker would pass it, and the rescue would bring everything back. But so far a step is forced only by an operator, by a post that cannot accept, by a bidder's death, or for a branch that exists already.
This one would depose a post that has its panel and is accepting, after one of the likeliest splits: the command post's tent loses its link to the site.

## Options

None is built. The shares are computed for independent deaths of a tenth, and not measured.

| option | no takeover | price |
| --- | --- | --- |
| Today: 2 receipts of 4, and 3 answers | 5.2% | |
| Force a term on most of the roster, after a long wait | none, after the wait | Every longer split of that shape makes a branch, if the post is in use. The wait is far over the 8 s of a takeover. |
| The same, and a post stops unless it hears most of the roster | none, after the lease | No branch, if clocks keep their rates. But a post with a few tablets in reach accepts nothing, nor does one whose site is mostly switched off. |
| 3 receipts of 5, and 3 answers | 0.86% | Acceptance waits for the third receipt. |
| 3 receipts of 4, and 2 answers | 0.37% | The same, and a post that loses two members at once must force a term. |
| 4 receipts of 7, and 4 answers | 0.27% | Acceptance waits for the fourth, often from two hops away. |

Three of five is the one to try, wherever the post has five good witnesses. Its takeovers are sure, and as quick as today's.
It changes the chair's rules for replacing members, the model and the checker, and its cost in time to accept has to be measured first.
