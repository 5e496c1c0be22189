# A short backlog was taken for a long one while new links were slow
- State: fixed
- Kind: promise
- Case: seed 930043
- Found by: the campaign
- Test: `TestABacklogIsNotGivenUpWhileNewLinksAreSlow` in `internal/protocol/admit`, and the kept trial 930043

A tablet came back lacking 3,246 packets, on two links of 40. That is 41 s, so it was owed within the minute. For its first 6 s it took in only 39 to 64 a second, and its links read as low. So it judged the backlog long, and asked for nothing.
The post sent 420 a second meanwhile. When the tablet knew better it lacked 5,050, which no ceiling could clear in time.

For its first 8 s, a tablet whose backlog would be short on the slowest links that a site may have now holds the post to what those would bring. That cured the trial, and the same trial with seed 2, which is kept.

**It failed again,** 45 s late, after changes to the links. The tablet's intake dipped each time that it slowed the post, so it judged the backlog long again and let the post run. That was [another bug](history-crawls-beside-a-slow-stream.md).
With that mended, the trial has a p99 of 1.6 s.

**Wrong guesses.** I blamed the tablet's judgement twice. Judging by its best intake, holding the post to its intake, and holding it for 16 s left it 31 s late. So did keeping a backlog short once its best intake had shown it so.
Also putting off giving up made it 34 s. None of those was kept. The count of frames on its links showed the truth: they stood idle.

**Cost.** If the tablet is really behind something narrower, the post is held to 40 packets/s for each of its links, for 8 s, in vain. That needs a backlog of under 1,800 packets a link.
