# Behind a slow link, a long backlog misses its rate beside readers of the state and of orders

- State: open
- Kind: promise
- Case: its test
- Found by: the campaign's seed 1152921504607624043
- Test: `test/open/links/state-reader-holds-up-a-slow-backlog.py`

Two tablets are 11,500 updates behind, on a link of 40 packets/s. Every third update is urgent. A reader of the state joins on one of them at 65 s, and needs about 550 packets of pages.
The site then gets 35 to 44% of its cut. Orders that are fetched early have 13 of the link's 40 frames a second, and come again with the history. So history can have 67% at best, and the governor holds the post to that.
The rest of the loss is not traced. [Serving the nearest first](../nearest-first.md) does not help. It got 51% in the latest run.

[Yielding after a lull](../the-state-yields.md) at first took this trial to 0%. The slowed post looked like a lull, and history gave way to a state that crawled. A lull no longer counts while another reader waits in a gap.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences and the history that follows them.
