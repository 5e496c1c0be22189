# A damaged stick left a whole post in doubt
- State: fixed
- Kind: hang
- Case: none
- Found by: review
- Test: `TestAStickThatOnlySeemsLongerLeavesAPostNoDoubt` in `internal/host/stick`

**How it showed.** A stick had a file of rubbish under a later segment's name. After its import the post said that its log was older than the mesh's, and waited for every tablet.

**Cause.** The post compared its log with the length of the stick's files.

**Fix.** It compares with the packets that the stick has. A longer stream whose end is damaged still shows in its mark. That cost nothing.
