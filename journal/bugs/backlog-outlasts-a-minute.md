# Three tablets still had a backlog a minute after a promotion
- State: open
- Kind: promise
- Case: campaign seed 4611686018458388059
- Found by: the campaign
- Test: `test/open/links/backlog-outlasts-a-minute.py`

**How it shows.** This was the one failure among 2,500 fresh seeds from 31,000,000. A spare is promoted in an island of four, beside a theft, and the load is 20 packets/s on a cut of 40. A minute after the last event, the three
tablets lack 7.8 s of the cut, where `admission` allows 5. They are catching up at the full cut, and nothing is lost.

**What is known.** b7a19e5 gives the same figure, so the latest changes to the governor did not cause it. The publisher waited 47 s for the new post. I have not traced why.

Seed 43011681 also breaks `admission` after promotions, with 8.3 s of the cut. It is not traced, and the test runs it too.
