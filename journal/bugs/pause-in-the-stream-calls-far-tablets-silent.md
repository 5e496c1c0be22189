# A pause in the stream showed far tablets as Silent
- State: fixed
- Kind: wrong
- Case: `pause-in-the-stream-calls-far-tablets-silent`
- Found by: an independent tester (a model)
- Test: `TestFarTabletsAreNotSilentWhenTheStreamSlows` and `TestADeadTabletIsSilentInTimeAndStaysSo` in `internal/host/overview`

**How it showed.** On a line of 40 with no fault, 26 working tablets turned Silent after the stream stopped. On a line of 24, 11 did.

**Cause.** A relay passes reports on every 0.1 s while the post makes 20 packets a second, and otherwise every second. When the stream slows, every hop starts to add its wait at once. So a far tablet's reports arrive
with a long gap, for which the post's patience had no room. In the simulator it was up to 11 s at 11 hops, 19 s at 23 and 26 s at 31. A fall from 50 to 10 updates a second did it too, with 18 s at 31 hops.

**Fix.** [The age of news](../the-age-of-news.md) has since replaced this rule. When the post sees its pace fall below 20, it counts each tablet's hops from the links in the reports. It then bears a gap of one period and a second for each hop, if that is more than its usual patience.
This lasts only until the first slow reports have had time to arrive. A tablet that is silent already stays so. Nodes send what they sent before.

**Not taken.** Adding time for each hop at all times would show every far death late. Counting only from a full stop would miss the fall to 10.

**Cost.** A tablet over 8 hops away that dies around the time that the stream slows is shown later: 22 s after its last report at 19 hops, not 12 s. The post cannot do much better with these reports. Until the
slow one is due, it has heard the same from a tablet that died as from one that works. The second for each hop is a relay's longest hold, and the gaps that were measured took under 0.9 s a hop. Nearer tablets, and all
tablets of a steady or long idle stream, are shown as soon as before. The second test passes without the fix too, and pins that.

**What is left.** The tester's case now passes. Lines of 12 to 80 nodes ran under five loads. With no loss, no tablet was shown as Silent. With loss some still were, which is [another fault](idle-lossy-line-calls-far-tablets-silent.md).
