# Two bridges' events of one unit are ordered only as well as both bridges know the post's time
- State: no fix possible
- Kind: wrong
- Case: its test
- Found by: the design
- Test: `TestAnEventThatMayNotBeTheLatestIsShownWithItsDoubt` and `TestNoWrongClockMisplacesAnEvent` in `internal/api/picture`, `TestWhatTwoBridgesHeardInNoSureOrderIsShownWithItsDoubt` in `internal/api/livemap`, `TestAnAlarmThatAnotherBridgesLateEndMayPrecedeStaysWithItsDoubt` in `internal/api/bridge/cotout`, and `TestEachEventNamesItsBridgeWhichKeepsItsNumber` and `TestStampsFollowThePostsClockAndNeverGoBack` in `internal/api/bridge/cotin`

**Fixed: the vote.** Three orders voted: the stream's, the bridges' wall clocks and the sender's. If two were wrong, an older event was shown. Now the bridges [share a clock](../one-picture.md#stamps): the post's, put forward to any stamp that they have seen.

**What was left.** That clock is shared only while a bridge is in touch. Two bridges on the two sides of a split go by two posts' clocks, and a bridge that has reached no post since its start goes by its wall clock.
If those differed, the older event was shown as the latest, or an older cancellation hid an alarm. The stream lost nothing.

**Proof that the order cannot always be known.** Bridges A and B each hear one event of a unit. B's machine starts with no message from any other, hears its event, saves it, and loses power before it has had one. It has no clock that runs without power.
Later it starts again, and joins the site. In one run all that is before A's event, and in the other after it. The sender's clock is set so that both events have the same bytes in both runs.
B's clock began at the same reading in both, and nothing of it survives to be compared with another. So every node holds the same bytes for good, and the two runs need different last events.

An earlier proof had the power fail before B's event. A second reader (a model) did not uphold that, since B can then compare its clock with the post's when they meet.

**So the screens say when they do not know.** Each `cot-in` has a number, which it keeps in its folder and puts in each event. The picture takes the order of two events of a uid as sure only where no two machines' clocks need agree:

- One bridge stamped both. Or it gave one or both no stamp, and the stream has them in that order.
- The later was accepted within 5 s of being heard, and the other was in the stream by then, or was accepted as promptly on the same history.

Otherwise the unit or alarm is shown with its doubt, on the map and in ATAK. An end that is not surely later ends nothing, so the alarm stays in `tidecast sos` too. The unit's next event that reaches the post at once settles it, and the dispatcher can remove it.
The test draws 6,000 pairs with wrong clocks, waits, branches and missing stamps. None shows the wrong event unmarked or hides what stands, and one bridge in touch never leaves a doubt.

**The price.** An alarm that one bridge published stays on show if another hears its cancellation during a takeover, and has to wait with it for over 5 s. A marker that is deleted then stays too. So does an alarm whose cancellation waited in a bridge that had lost its folder.

**What this does not cover.**
- Events under 5 s apart go by their stamps alone, as does one whose bridge's clock is wrong by just its wait, to within 5 s.
- A bridge of an earlier release has no number, so its events are ordered as before. There an alarm gives way to an end only if its sender has not timed it later (`TestABridgesSlowClockAloneHidesNoAlarmThatHasNoStamp`).
- The state keeps one value of a subject, which is by definition the one with the highest stamp. A late tablet has the doubt once it has read both events: an alarm's with the urgent updates, and a position's with the history.

**A second reader upholds this.** That was a model, which read this entry and not the code.

**Weighed, and not built.**

| Option | Why not |
| --- | --- |
| Stamp what waits by the steady clock, once a post is reached | If the post's clock has been set back since a cancellation, a later alarm gets the lower stamp and is hidden. It does nothing after a loss of power. |
| Have the node that brings a branch back say how far the two posts' clocks differed | It needs a machine that is alive on both sides of the heal. |
| Doubt only where the sender's clock disagrees | There would be fewer doubts, but two wrong clocks would still hide an alarm in silence. |
| Mark every pair from two sides of a split, with no bridge's number | A bridge that turns to the spare with a backlog is on both sides. It would also miss a clock that is set while one bridge is cut off. |
| Log what each bridge had seen of the stream when it heard an event | That would spare the alarm of the takeover above, but needs a new field on every event. |
