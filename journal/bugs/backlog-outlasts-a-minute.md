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

Seed 45001891, without its staging, has no promotion. After a power cut one tablet has an empty disk and a link of 40, beside two of 400, and the load is flat out. That tablet lacks 93 s of the cut, and is 45 s late.
It is not traced, 90d56f1 does the same, and the test runs it too.
