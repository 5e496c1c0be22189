# A restored stand-in lets the post that it replaced use numbers again
- State: fixed
- Kind: wrong
- Case: `order4/spare-restored-by-checksum-lets-a-replaced-post-go-on`
- Found by: an independent tester (a model)
- Test: `TestARestoredStandInDoesNotLetTheReplacedPostGoOn` in `internal/protocol/ledger`

**How it shows.** A stand-in is restored with `rsync -rc --inplace --delete`, and joins the cut-off post. That gives number 2 to a second update.

**Cause.** The backup was from before the spare had led, so it had no anchor, and no file's time showed the restore. The disk kept its name, and gave the post its seat.

**Fix.** A spare [always keeps an anchor](quiet-spare-is-taken-for-a-copy.md), which such a restore makes anew. An exact image of the disk is [still not noticed](post-restored-from-an-image-uses-numbers-again.md).

**Cost.** That of the spare's anchor.
