# Twenty readers of history made a live reader 10 s late
- State: fixed
- Kind: promise
- Case: `clients/history-readers-stall-others`
- Found by: an independent tester (a model)
- Test: `TestALiveReaderPassesReadersOfHistory` in `.`

Any batch that ended before the newest update counted as history. A live reader that got over 256 updates at once therefore rested in one queue with all the others, and fell further behind.

A reader is now live if it has all that the node had delivered 5 s ago. The others queue among themselves first, and rest there before their turn, so a live reader waits for one of them at most.
A reader whose last turn found nothing also passes that queue, since the node knows that it waits in a gap only by hearing from it often. The order of the case now comes within 0.1 s.
On the last build without the fix it took 4.8 s in one run, just inside the limit, so a pass alone proves little.

The hint was that `Peek` should never rest. It still takes its turn, or readers that poll would escape the ration. It never waits for updates.

Cost: for 5 s after a start or a burst, readers of those updates count as live, and share the loop equally.
