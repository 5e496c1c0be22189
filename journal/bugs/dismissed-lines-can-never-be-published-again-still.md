# Lines that only a dismissed spare had accepted are not published again by `publish --follow`
- State: open
- Kind: wrong
- Case: `operator1/dismissed-lines-can-never-be-published-again`
- Found by: an independent tester (a model)
- Test: `test/open/operator1/dismissed-lines-can-never-be-published-again.py`

**How it shows.** It takes several faults (a spare takes over a feed out of the mesh's reach, is revoked, and is dismissed). The tester saw this: the stream has 10 of a log's 15 lines. The running `--follow` passes over the 5, and a rerun from line 1 prints 0 for them, says that "no node in reach has" them, and leaves them out, though their holders are linked. Under that key the only way to get them is to `republish` all that the thief made too. Close to N77.

**Cause.** Their counters were taken for a hole. The post now takes them again, but the command passes over lines that the post lists with no number.

It has no fix yet.
