# A post that was restored from a backup gave out used numbers
- State: fixed
- Kind: wrong
- Case: `leads/restored-post-uses-numbers-again`, K16, X9
- Found by: an independent tester (a model)
- Test: `TestAPostDoubtsAFolderThatWasRestored` in `internal/protocol/ledger/election`

The post was restored at update 100, with the holders of the next 100 out of reach. After 30 s it gave the number 101 again.

**Cause.** A backup looks like a whole log.

**Fix.** The post [tells its folder from a copy](../knowing-a-restored-folder.md), and then waits for every tablet or for `promote`.

**What has no fix.** An image of the whole disk, started among tablets that know nothing newer, has the same bytes and hears the same messages as a post that stopped when the
image was made. Whatever the one does, so does the other, and that one is promised to resume by itself. Nothing is lost: the two histories meet as a branch, and readers are told.

**What it broke.** The audit's `two-copies-of-the-post` needed a copied folder to accept with half of the tablets away, which is this very bug. It now clones the anchor too, as an image would.
