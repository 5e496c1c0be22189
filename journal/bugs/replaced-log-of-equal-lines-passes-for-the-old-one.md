# `publish --follow` took a replaced log of equal lines for one that had grown
- State: fixed
- Kind: loss
- Case: part of N40
- Found by: review
- Test: `TestAReplacedLogOfEqualLinesStopsTheFollower` in `internal/host/logtail`

**How it showed.** A log of two tips was replaced with a new file of three. One was published, with no warning.

**Cause.** Any new file that began with the old one's bytes was taken for its copy.

**Fix.** Only a text that does not recur is. Otherwise the command stops, and `--in-doubt` says which it is. A log that keeps its inode and [regains the very same bytes](equal-lines-pass-for-published-ones.md) unseen still shows no sign of it.

**Cost.** A log of equal lines that `rsync` mirrors needs `--in-doubt skip`.
