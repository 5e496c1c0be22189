# An older event replaced a newer one after a change of post
- State: fixed
- Kind: wrong
- Case: `bridges/held-cancellation-clears-new-alert`, `bridges/boat-jumps-back-after-split`
- Found by: an independent tester (a model)
- Test: `TestThePictureIsTheSameInAnyOrderOfReading` in `internal/api/bridge/cotout`, `TestNoOneWrongOrderMisplacesAnEvent` in `internal/base/cot`, `TestAnEventIsPublishedWithItsTimeOfArrival` in `internal/api/bridge/cotin`, `TestACancellationThatWaitedInItsBridgeEndsNoLaterAlarm` in `internal/api/livemap`
- Now tested by: `TestNoWrongClockMisplacesAnEvent`, `TestACancellationThatWaitedInItsBridgeEndsNoLaterAlarm` and `TestAnEventIsPublishedWithItsTimeOfArrival`

A cancellation that had waited in the old post's bridge cleared a boat's newer alert. After a split, a boat jumped back to its older position. The map made both mistakes too.

A uid's events were ordered by their places in the stream. That is the order of acceptance, which is not the order of events once there are two bridges.

`cot-in` now stamps each event with its arrival. Where one of two events waited or was stranded, the stream's order gives way to the stamps, unless the sender's clock agrees with the stream.
The tester's hint was to go by the sender's time, with which one wrong clock pins a unit. [The design](../pictures-in-any-order.md) compares the choices.

Each update is 39 bytes longer before compression. Events that an earlier release left in its spool have no stamp, and count as of when they were published.
