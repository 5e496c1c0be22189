# An install that failed spent the site's first start
- State: fixed
- Kind: hang
- Case: `operator5/install-without-sudo-spends-the-first-start`
- Found by: an independent tester (a model)
- Test: `TestAnInstallThatCannotWriteDoesNotSpendTheFirstStart` in `internal/host/enrol`

**How it showed.** `site install post` was typed without `sudo`, and failed. With `sudo` it then gave a post that waited for every tablet. 89f110f did not.

**Cause.** The first start is taken from the stick before it is given, so that a crash cannot double it. Nothing checked beforehand that the folder could take it.

**Fix.** The log's folder is made and checked first. It costs nothing.
