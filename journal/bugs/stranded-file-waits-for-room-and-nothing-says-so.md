# A stranded file that fitted many times over never came back, and nothing said why
- State: fixed
- Kind: hang
- Case: `remains/stranded-file-waits-for-room-and-nothing-says-so`
- Found by: a tester (a model)
- Test: `TestOnlySmallFilesComeBackToAFairlyFullPost` in `internal/protocol/ledger/rescue`

**How it showed.** A plan of 2 MB stayed on its branch beside a post with 36 of 400 MB free.

**Cause.** Any file over 1,024 packets needed a tenth of the disk to be free, whatever its size.

**Fix.** Files come back if they leave about a twentieth. Otherwise the status says that the post needs room for them.

**What it cost.** Nothing.
