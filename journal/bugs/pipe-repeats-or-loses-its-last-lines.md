# After a kill, `subscribe --cursor` into a pipe can repeat 4,096 bytes, or skip what its reader had not taken
- State: open
- Kind: wrong
- Case: W69
- Found by: a reader (a model) of the manual's warnings
- Test: `TestAPowerCutRepeatsOneWriteToAPipeAtMost`, which pins the repeat

**Proof.** The command syncs its cursor, and writes to the pipe. In run 1 the power fails just before the write. In run 2 it fails just after the program at the other end has acted on those bytes.
The cursor file is the same in both, and the pipe is gone. Run 1 needs the bytes again, and run 2 does not. Only that program knows which it was, and a pipe has no way back.

**What this does not cover.** The next run could say which updates are in doubt, or stop and ask. It does neither. A program that saves the cursor with its own data gets each update once.

**Does the argument hold?** A tester (a model) who had not written it says: only for one update after a power cut. To write one update at a time, and move the cursor once `FIONREAD` shows the pipe drained, would mend the rest.
