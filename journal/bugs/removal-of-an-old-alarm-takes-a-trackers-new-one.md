# After a branch, the cancellation of an old order takes away a newer one on its subject
- State: open
- Kind: wrong
- Case: `screens2/removal-of-an-old-alarm-takes-a-trackers-new-one`
- Found by: an independent tester (a model)
- Test: `test/open/screens2/removal-of-an-old-alarm-takes-a-trackers-new-one.py`

**How it shows.** It takes several faults. The tester saw this: in a split, a tracker raises a new alarm and the post gives a new order under `orders/boats`. The spare's dispatcher then removes the old alarm and cancels the old order. After the meeting the new alarm is off the map, the panel and ATAK, and the crews read "CANCELLED: new: leave the water now".

**Cause.** For trackers and for publishers' own subjects, the dispatcher's screen removes the subject, and not the update that it showed.

**Fixed in part.** A tracker's alarm is now ended by its name (`TestRemovingATrackersAlarmEndsOnlyTheOneThatWasSeen`). An order is not: that would leave it in the state, where other programs would take it to stand.

**What was weighed.** The screen could end an order by name only while its post has passed over other tablets. But the old post's side does not know of the split, and after a plain takeover every such order would stay in the state.
A cure needs a removal that names the value which it removes, and that the post judges when it recovers a branch.
