# A file that was changed in many places took minutes to read
- State: fixed
- Kind: hang
- Case: `core1/file-changed-in-place-takes-minutes-to-read`
- Found by: an independent tester (a model)
- Test: `TestAReaderDoesNotGoThroughAllThatLiesBetweenTwoParts` in `internal/protocol/files`

**How it showed.** A file of 100 MB took 0.9 s. Its next version had got to 60 MB after 90 s, and the node had read 53 GB.

**Cause.** A reader went through up to 4,096 updates to get to its next part. Between an old part and a new one those are parts too, and up to 128 MB.

**Fix.** After 400 packets it goes straight to the part.

**Cost.** A late tablet searches for each part that lies further from the last than that.
