# Two stations with one host name lost each other's readings
- State: fixed
- Kind: loss
- Case: `api/two-gauges-with-one-host-name-lose-readings`
- Found by: an independent tester (a model)
- Test: `TestTwoStationsWithOneNameAndNoKeyEachPublishTheirLines` in `internal/api/follow`

**How it showed.** Two machines called raspberrypi followed logs at one path, with no `--key`. The second published 3 of its 10 lines, and never its FLOOD.

**Cause.** The default key was the host's name and the path, so an equal line of the other station counted as published.

**Fix.** The default also has the subject, the machine's id, the board's serial number, and the inode and birth of the log's folder. A position that was saved under another default, by the last release or in a cloned image, is finished under its key, and goes on under this one. A random key was rejected: a lost or unsavable position would publish the whole log again.

**Cost.** Clones that agree in all of those, subject included, still share a key. Nothing on them differs.
