# A short backlog was taken for a long one while new links were slow
- State: open
- Kind: promise
- Case: seed 930043
- Found by: the campaign
- Test: `test/open/links/short-backlog-is-given-up.py`; `TestABacklogIsNotGivenUpWhileNewLinksAreSlow` in `internal/protocol/admit` for what is fixed

A tablet came back lacking 3,246 packets, on two links of 40. That is 41 s, so it was owed within the minute. For its first 6 s it took in only 39 to 64 a second, and its links read as low. So it judged the backlog long, and asked for nothing.
The post sent 420 a second meanwhile. When the tablet knew better it lacked 5,050, which no ceiling could clear in time.

For its first 8 s, a tablet whose backlog would be short on the slowest links that a site may have now holds the post to what those would bring. That cured the trial, and the same trial with seed 2, which is kept.

**What is left.** Once that was merged with this round's changes to the links, the first trial failed again, 45 s late. Five other seeds of it pass. Its tablet now takes in only 42 to 57 a second for 12 s, and 51 to 58 again
from 24 to 33 s, while it fetches its history behind the live stream. It has no measure of its links' rates for a minute. I did not trace why. Judging by its best intake, holding the post to its intake,
and holding it for 16 s together left it 31 s late, and were not kept.

**Cost.** If the tablet is really behind something narrower, the post is held to 40 packets/s for each of its links, for 8 s, in vain. That needs a backlog of under 1,800 packets a link.
