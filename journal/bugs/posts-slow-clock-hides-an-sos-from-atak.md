# A post's slow clock hid an SOS from a late ATAK
- State: fixed
- Kind: wrong
- Case: `posts-slow-clock-hides-an-sos-from-atak`
- Found by: a tester (a model)
- Test: `TestALateClientGetsACrewsAlarmThoughThePostsClockIsDaysSlow`, `TestALateClientGetsJustTheLivePositionsWhateverTheTabletsClock`

**How it showed.** With the post's clock two days slow, an ATAK that connected seconds after an SOS got neither that nor the crew's chat.

**Cause.** Their times are the post's, and were compared with the tablet's clock.

**Fix.** They are compared with the post's clock, as the node knows it. A tracker's own stale time may be right by either clock, and its age goes by the post's, so a tablet's wrong clock hides no live unit either.

**A wrong turn.** The first fix used the picture's clock. That is late while a node catches up, so an expired position was once sent as live (`TestAfterAHealAClientGetsWhatStandsAndNoOldPositionAsLive`). The difference is now taken only from a node that is current, and only if it is over 30 s.
