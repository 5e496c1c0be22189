# Ctrl-C published half a line
- State: fixed
- Kind: wrong
- Case: `clients/ctrl-c-publishes-half-a-line`
- Found by: an independent tester (a model)
- Test: `TestHalfALineIsNoLineIfItsWriterWasStoppedOrIsStillThere` in `cmd/tidecast`

**How it showed.** In 10 to 20 of 100 tries, Ctrl-C on a feeder and `publish` put "level 1" in the stream for "level 12.75".

**Cause.** The signal kills the feeder first. The end of the pipe completed its half line before the signal had cancelled anything.

**Fix.** When a pipe ends in the middle of a line, `publish` waits 250 ms for a signal.

A feeder that dies alone looks just like `printf` with no line end, so its half line is still published. [A rerun goes on past it](growing-file-is-refused-for-good.md).

**Cost.** Piped input with no last line end takes 250 ms longer.
