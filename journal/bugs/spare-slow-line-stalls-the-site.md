# A thin line was measured as a cable, and filled with a minute of frames
- State: fixed
- Kind: promise
- Case: `mesh/spare-slow-line-stalls-the-site`, `mesh/slow-line-at-the-start-holds-the-site`
- Found by: an independent tester (a model)
- Test: `TestAFooledMeterCannotFillALongQueue` in `internal/protocol/link`

Lines of 64 and 100 kbit/s reached round trips of 20 to 58 s, and the site nearly stopped.

The first guess was frames without data, which a shared link sent freely. The simulator was given long queues and a shaper's burst (`radio.queue`, `radio.burst`), and still carried these sites
perfectly. A trace of real nodes showed why. The meter read 460 to 26,000 frames a second on a line of 10, and 858 frames left in 2 s. Linux's UDP segmentation hands a run of frames to
the shaper as one packet, which passes whole. Acks kept trickling in, so nothing stalled the sender. Size probes, repeated each second while their echoes were late, took another third of the line.

- Frames leave singly until a link sends over 1,000 a second (`TestOnlyABusyLinksFramesLeaveAsTrains`).
- What is in flight is bounded by what the link has carried, and a queue of over 0.5 s is drained, whatever the meter says (`link/flight.go`).
- Unanswered probes and hellos back off (`TestProbesBackOffBehindALongQueue`).

Draining alone mended the spare line but not the start, since the queue was full before the first late ack. Judging a jam by the least delay ever seen stopped a path that had merely become
600 ms longer. So the floor is learnt again from any frame that travels alone. The spare line's site now gets 301 of 300, and the thin lines 9 of 10, 7 s behind.

Cost: up to 1,000 more system calls a second for each link, which was not measured. A new link needs a few round trips to reach a cable's rate. The simulator still has no batches.
