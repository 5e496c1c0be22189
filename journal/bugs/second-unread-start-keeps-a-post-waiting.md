# A record that failed to read at two starts kept a post waiting
- State: fixed
- Kind: hang
- Case: `rulings2/second-unread-start-keeps-a-post-waiting`
- Found by: an independent tester (a model)
- Test: `TestAPostResumesThoughItsRecordFailedAtTwoStarts` in `internal/protocol/ledger`

**How it showed.** One spell of read errors lasted over two starts. The post then still waited for every tablet.

**Cause.** The second start moved the blank record aside too, and [the post took that](unread-record-keeps-a-post-waiting.md) as its last.

**Fix.** It passes over blank records that have no other grounds for doubt, and goes by the shortest log that any saw.

**Cost.** None.
