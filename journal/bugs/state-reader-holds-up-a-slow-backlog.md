# Behind a slow link, a long backlog stands still beside readers of the state and of orders

- State: open
- Kind: promise
- Case: its test
- Found by: the campaign's seed 1152921504607624043
- Test: `test/open/links/state-reader-holds-up-a-slow-backlog.py`

Two tablets are 11,500 updates behind, on a link of 40 packets/s. Every third update is urgent. A reader of the state joins on one of them at 65 s, and needs about 550 packets of pages.
From 74 to 94 s their readers of everything get nothing, and the post's pace falls to between 6 and 29.

Before the state [yielded after a lull](../the-state-yields.md), the trial got 44% of its cut. That miss has not been traced. Orders and pages both go before history, which is the likely cause.

**That rule made it worse:** with only it taken out, the trial gets 44% again. It seems that the slowed post looks like a lull, so the state crawls, and history gives way to the state all that time.
