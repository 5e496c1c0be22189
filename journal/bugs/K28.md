# A tablet or reader that needed shed history got under a quarter of its due
- State: fixed
- Kind: promise
- Case: K28
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise`, with the kept trials 5006814, 9001458, 9008007, 9009438 and `a-second-of-history`, and `TestATabletKeepsUpBesideNeighboursThatKeepHalfASecond` in `internal/lab/campaign`

The fetcher had only the frames that the live stream left, so a tablet whose links were the cut could not get what its neighbours had shed. In 50007339 one got 14% of its due, and in 9001458 8%.

[Windows](../a-window-for-each-lane.md) and [pressing](../pressing-for-a-gap.md) mended it, and those entries have the designs that lost. All six trials now keep every promise: the share is 0.97 in 50007339, and 0.98 in 9001458. Those two are now kept as well. 50007339 had passed by luck, and needed [another fix](neighbours-shed-what-a-tablet-still-needs.md).
