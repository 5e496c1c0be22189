# After a power cut, a pipe got thousands of updates again
- State: fixed
- Kind: wrong
- Case: api/pipe-repeats-thousands-after-a-power-cut
- Found by: a tester (a model)
- Test: `TestAPowerCutRepeatsOneWriteToAPipeAtMost`

The manual allows 4,096 bytes, and 3.7 MB came again. Where the output was no file, the cursor file was synced only when it was new and at the close.

Each announcement of a write is now synced, as it already was for a file. It holds the end of the write before it, so one write at most is repeated.

Cost: a sync for each 4,096 bytes that go into a pipe under `--cursor`. By arithmetic, a card that takes 10 ms over a sync then allows about 400 KB a second. With syncs of 25 ms, a tester got half of 300 updates a second.
