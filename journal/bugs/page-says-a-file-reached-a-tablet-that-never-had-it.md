# The post's page said that a file had reached a tablet which had skipped it
- State: fixed
- Kind: wrong
- Case: `core1/page-says-a-file-reached-a-tablet-that-never-had-it`
- Found by: an independent tester (a model)
- Test: `TestAFileHasNotReachedATabletThatMayHaveSkippedIt` in `internal/host/overview`

**How it showed.** A tablet with a quota returned after a plan and 60 MB more. The page counted it as having the plan, which it never fetched.

**Cause.** The post went only by the tablet's lag, and what a tablet does not mean to keep is no lag.

**Fix.** A tablet's report has the packet before which it may have shed or skipped history. A file that starts before that has not reached it.

**Cost.** Up to four bytes in such a tablet's report. One that has kept the file as its share is counted as lacking it.
