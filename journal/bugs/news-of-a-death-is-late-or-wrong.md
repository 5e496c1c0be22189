# Among 6,000 tablets a dead one is not shown as Silent for minutes, and a group can be told "cut off" when the post has died
- State: open
- Kind: wrong
- Case: N101
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

Among 6,000 tablets a dead one is not shown as Silent for 65 to 145 s; and a group that touched the post by one link is told "cut off", and so to move, when the post has died.

At 89f110f the evidence was in journal/the-age-of-news.md; watching.md.

It has no fix yet.
