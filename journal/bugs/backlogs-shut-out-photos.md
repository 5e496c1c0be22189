# Three backlogs of short lines shut out every photo
- State: fixed
- Kind: promise
- Case: `clients/backlogs-shut-out-photos`
- Found by: an independent tester (a model)
- Test: `TestNoNumberOfGreedyStreamsShutsOutAPhoto` in `internal/api/httpapi`

**How it showed.** Each POST of 100 KB got 503 for 20 s.

**Cause.** Streams could take the whole budget, and took back all that they freed.

**Fix.** Streams have a budget of their own. Within it, a stream that holds more than one update leaves as much free as it holds, so a new stream finds room too.

**A wrong step.** Keeping the total at 128 MiB left other requests 80, which is less than the manual had promised them.

**Cost.** Bodies may take 144 MiB in all, up from 128.
