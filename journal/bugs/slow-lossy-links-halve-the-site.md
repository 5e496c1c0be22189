# Slow, lossy links behind a shaper were taken for a shared channel
- State: fixed
- Kind: promise
- Case: `mesh/slow-lossy-links-halve-the-site`
- Found by: an independent tester (a model)
- Test: `TestOnlyABusyLinksFramesLeaveAsTrains` in `internal/host/udp`

Four links of 40 packets/s with 10% loss held the site at 15 to 20 of 36.

Spacing the frames without data on a shared link gave 29. The trace then showed the links called shared within their first 2 s, while their meters read 240 to 610 frames a second:
batches had passed the shaper whole, [as on thin lines](spare-slow-line-stalls-the-site.md), so the waits that followed looked like other people's frames. With frames sent singly the site gets 33 to 34.
The rules that detect sharing are unchanged.

That left little slack. The case's control, with clean links of 36, gave 30 and 33 in two runs on a very busy machine, where 30.6 is due. The code before gave 27 beside the second.
[A shaped link was left idle at times](shaped-link-is-left-idle.md), and with that mended the site gets 35.
