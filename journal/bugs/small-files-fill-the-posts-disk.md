# Small files fill the post's disk
- State: fixed
- Kind: promise
- Case: state/small-files-fill-the-posts-disk
- Found by: an independent tester (a model)
- Test: `TestWithNoRoomOnlyAFileThatThePostHasIsPut`

A post with 30 MB free took files of 7 MB until it had to refuse an order.

**Cause.** Room was checked only as more of a file was read, and one under 8 MiB had been read before its first answer.

**Fix.** Every step of a put checks, up to its manifest.
