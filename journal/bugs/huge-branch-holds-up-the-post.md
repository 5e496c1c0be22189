# Publishing a huge branch of short updates again holds up the post

- State: fixed
- Kind: hang
- Case: none
- Found by: a tester, on real nodes
- Test: `TestOneTurnPacksOnlySoManyShortUpdates`

**How it showed.** With 250,000 short readings, one turn of the rescue took 5.7 s of processor time, and a spare took over from the healthy post. Bounding a turn by the packets that it searches brought the worst of five runs to 1.1 s.

**Cause.** Turns were bounded in packets, and a packet may hold a thousand updates.

**Fix.** A turn of the press, and one of the rescue, each end after 8,192 updates.

**Cost.** A rest of 30 ms for each such turn of a rescue. The real case, now staged with `promote`, gave 0.1 s in one run with the fix and in one without, so only the Go test shows the difference.
