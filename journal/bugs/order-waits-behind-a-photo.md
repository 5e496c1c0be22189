# Orders waited up to 17 s behind a photo on a shaped link
- State: fixed
- Kind: promise
- Case: `clients/order-waits-behind-a-photo`
- Found by: an independent tester (a model)
- Test: `TestOnlyABusyLinksFramesLeaveAsTrains` in `internal/host/udp`

Until it has found the cut, the post trusts the links' meters. An idle shaped link read far too fast, so much of the photo left at once, and orders could not pass it.

The governor is unchanged. The meter was fooled by [batches that passed the shaper whole](spare-slow-line-stalls-the-site.md). With that mended, the slowest order of five tries took
0.7 to 2.2 s, where the second try had taken 9.9 s. A shaper whose bucket holds more than a train of 20 frames would still read as a cable until it is loaded. That was not tried.
