# After a restart, a full former post kept its old branch and saved nothing more

- State: fixed
- Kind: hang
- Case: none
- Found by: a tester (a model)
- Test: `TestARestartNeitherMakesNorBreaksAPostsPromiseToKeepItsBranch`

**How it showed.** On a disk of 75 MB, a former post stopped at 50 MB of a stream of 57. Beside that lay 19 MB of a branch that had been recovered. Without a restart it dropped that.

**Cause.** [Its promise to keep the branch](holders-trust-an-old-post-to-keep-its-branch.md) was only in memory. So a new run took every copy for promised, even one for which it had never had room.

**Fix.** The promise is an empty file among the copy's. It is synced before the roll hears of it, and a new run goes by it.

**What it cost.** One sync for each copy, so the promise goes out with a later answer to the roll. Earlier releases made no promise, and ignore the file.
