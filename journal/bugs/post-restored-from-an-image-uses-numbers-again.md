# A post that is restored from a disk image gives out used numbers
- State: open
- Kind: wrong
- Case: K16
- Found by: review
- Test: `TestAPostThatIsRestoredFromAnImageUsesNoNumberAgain` in `internal/protocol/ledger`

An image of the whole disk, started among tablets that know nothing newer, has the same bytes and hears the same messages as a post that stopped when the image was made. That one is promised to resume with two tablets, so both do.
[Other backups are noticed](restored-post-uses-numbers-again.md).

Nothing is lost: the two histories meet as a branch, and readers are told.

**Why it is open.** A second reader did not find it shown that no fix is possible.
