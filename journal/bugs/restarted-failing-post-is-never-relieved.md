# A spare that was away never relieves a post that has restarted with a failing disk
- State: fixed
- Kind: hang
- Case: `order4/restarted-failing-post-is-never-relieved`
- Found by: an independent tester (a model)
- Test: `TestASpareRelievesAPostThatHasRestartedWithAFailingDisk` in `internal/protocol/ledger`

**How it shows.** The spare is off for 20 s, the post's disk fails, and the post is restarted. With every node in reach, nobody accepts.

**Cause.** A post told of its disk only in its pulse, and answered without saving only if it had led since it started. One that cannot save its ballot does neither.

**Fix.** Such a post floods word of its disk in a canvass, once a second. It answers unsaved whenever it could have resumed its own term. Every other member must still answer.

**Cost.** One flood a second while it lasts. A first version made each canvass a byte longer, and that alone made trial 930043 miss `rate` (84.0%). That fault is not traced, and dropping the byte does not fix it.
