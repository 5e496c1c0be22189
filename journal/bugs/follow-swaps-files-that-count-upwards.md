# Follow swaps files that count upwards
- State: open
- Kind: wrong
- Case: `clients2/follow-swaps-files-that-count-upwards`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-swaps-files-that-count-upwards.py`

**How it shows.** It takes plain use. The tester saw this: Stopped on a bare heading over two quick rotations that count upwards and compress, it published readings 40 to 59 before 20 to 39, and warned of a loss that there was not. 89f110f passes.

**Cause.** As the tester read the code: by reading, logtail/list.go `inTurn` lists them backwards when they are under a minute apart. `keepsOrder` then denies the log its copy, and `learnDirection` does nothing while the newest is missing.

It has no fix yet.
