# A file that grew during its put was put cut short
- State: fixed
- Kind: wrong
- Case: state/file-that-grows-is-put-cut-short
- Found by: a tester (a model)
- Test: `TestAFileThatGrowsDuringItsPutIsNotPut`

The first 2 MB of a download replaced the good map on every tablet. The client looked past the file's size only before it sent.

Looking again before the last byte is not enough: the post reads 8 MB ahead, so a small file has gone at once. The post now reads the last part only when all the others are accepted. The client holds its last byte until then, and checks the size and the time of change. Behind a proxy that gathers whole requests it hears no progress, and goes on after 3 s.

Cost: one more round of the post's for each put. A writer that pauses for the whole put is not seen.
