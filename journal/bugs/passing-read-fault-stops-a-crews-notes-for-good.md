# A passing read fault stopped a crew's notes for good
- State: fixed
- Kind: hang
- Case: `remains/passing-read-fault-stops-a-crews-notes-for-good`
- Found by: a tester (a model)
- Test: `TestATryThatIsHandedBackBeforeTheDiskGivesItWaitsOnce`

**How it showed.** Published reports stayed in the outbox, and after the next change of post no note was published. Campaign seed 7710522 shows the same.

**Cause.** A neighbour handed a try back while the disk could not be read. The disk then gave it too, so it waited twice, and the post's answer ended only one.

**Fix.** A try from the disk is known by its hash.

**What it cost.** Nothing.
