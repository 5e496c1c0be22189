# When a far cut fell to a twentieth, the tablets beyond it could stay a minute late
- State: fixed
- Kind: promise
- Case: K27
- Found by: review
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with the kept trial `cut-falls-on-a-long-ladder`

**How it showed.** It is the ladder of [another entry](search-plans-past-the-cut.md), run as a campaign trial. The cut fell from 690 to 39 packets/s with 2,170 packets on their way, which is 55 s of the new cut.
The tablets beyond it then asked for a ceiling in place of the window. They took their links' 690 for their intake at first, the post added 300 more, and they ended 56 s late.

**Cause.** The window is meant to hold at most 600 packets more than usual, here 1,650. But it shuts over a further 30% of its whole size, which let in 500 more.

**Fix.** For 5 s after a change, it shuts over 30% of those 600. The trial keeps every promise. So do six seeds of the plain site, with a p99 of 2.2 to 2.6 s, where one had missed `admission`.

**Cost.** Two days with churn were as fresh as before, and so were eight of nine with a passing boat. The ninth was 0.1 s later. A cut that falls from much higher still leaves more than a minute on its way, as the governor's limits say.

The trial needs [the tighter search](search-plans-past-the-cut.md) too. Its p99 is 5.3 s without that, and 2.3 s with it.
