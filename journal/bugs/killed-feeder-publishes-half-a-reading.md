# Half a line was published if the program that fed `publish` was killed

- State: fixed
- Kind: wrong
- Case: `remains/killed-feeder-publishes-half-a-reading`
- Found by: a tester (a model)
- Test: `TestAPipesLastLineWithNoEndIsPublishedOnlyIfItCannotBeHalfOfOne`

**How it showed.** "weir level 1" went out for "weir level 12.75", with exit 0 and no word.

**Cause.** A pipe's end completed its last line. A first change refused it only if the pipe ended 2 s after its last bytes, and otherwise published it with a warning.

**Fix.** A pipe does not say how its writer ended. So if earlier lines had ends, a last one with none is refused, and the command fails with the cause. A whole JSON object or array is taken, since no longer line begins with one. The rule about time is gone.

**What it cost.** `cat FILE | tidecast publish` refuses the last line of a file that has no end there. `tidecast publish <FILE` takes it.
A pipe that brings no line end at all is still one update, as `printf Evacuate | tidecast publish` needs. So a feeder that is killed within its very first line is not found out.
