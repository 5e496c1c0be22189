# After faults, a cell with poor group frames holds back the site
- State: open
- Kind: promise
- Case: none
- Found by: the campaign, in four of 4,750 new seeds
- Test: `test/open/links/poor-cell-recovers-slowly.py`

Nothing is lost in any of them.

| the seed ends in | group frames | what happens |
| --- | --- | --- |
| 704274 | None arrive | Five tablets lack 3,500 packets behind one way in. Each gains about 50 a second, of a cut of 80. The post waits for them, so the site gets a tenth of its cut after the minute. |
| 694082 | Twenty times as dear | The same for nine tablets that lack 1,900. |
| 693978 | Held for 300 ms, and one tablet is deaf | The site gets 40% of its cut. |
| 694458 | Held for 300 ms, with 30% missed | A tablet relies on the air for its history, gains 8 packets a second, and takes 66 s for 568. |

Why the copies and the replays are that slow has not been traced.
