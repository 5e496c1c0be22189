# On a large roster the post forgot acknowledgements after a third of the orders that it promises
- State: fixed
- Kind: loss
- Case: `sizes/large-roster-forgets-acknowledgements-early`
- Found by: a tester (a model)
- Test: `TestAShelfKeepsAsManyOrdersWhateverTheRosterAndHoweverManyThePosts`

**How it showed.** With 6,100 enrolled, the first order's confirmed acknowledgements were gone after 5,461 orders. Its list called itself final.

**Cause.** The shelf's room was counted in sheets. An order takes one for each 3,024 members and for each term in which it is called. A full shelf also preferred to drop a sheet with the same members as the new one, so a crew's second order could push out its first, however recent.

**Fix.** The room is counted in orders, whose sheets stay or go together. A member's own sheets go first only once it alone has over a 32nd of the room. Once the shelf is full, a list that is neither complete nor among the latest 16 stays `gathering`. There is room for four times as many times of acknowledgement.

Keeping every sheet on disk lost: a tablet can make up 24 orders a second, which would cost each of the post's neighbours 1 GB a day.

**What it cost.** By arithmetic, 16,000 orders that all of 6,000 crews acknowledge take about 55 MB on the post and its neighbours, in memory and less on disk. The last release reads only the first 32,768 slots of such a file.
