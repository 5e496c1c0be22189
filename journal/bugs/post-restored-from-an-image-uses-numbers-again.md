# A post that is restored from a disk image gives out used numbers
- State: open
- Kind: wrong
- Case: K16
- Found by: review
- Test: `TestAPostThatIsRestoredFromAnImageUsesNoNumberAgain` in `internal/protocol/ledger` and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` there, which pins it

An image of the whole disk, started among tablets that know nothing newer, has the same bytes and hears the same messages as a post that stopped when the image was made. That one is promised to resume with two tablets, so both do.
[Other backups are noticed](restored-post-uses-numbers-again.md).

Nothing is lost: the two histories meet as a branch, and readers are told.

**What is fixed.** A takeover [trusts no restarted spare or voter](../trusting-a-folder.md), and emptied tablets clear no post. The simulator's `old` disk is an exact image.

**Proof.** What is left conflicts with the promise that a site with no spare, or whose spares all answer, goes on with any two tablets. A post runs with A and B, and all three stop. In one run nothing else happens.
In the other an image is made, the post accepts update 11 with C and D, as that promise demands, and the image is put back. In both, the post now starts with A and B, and C and D never return. The second test finds the same bytes on all three disks.
The first run must give out number 11, or `admission` fails, and the second must not. An image of a spare, or of a member of the panel, that answers a restarted post is alike.
So is a stand-in's image that joins the cut-off post which it had replaced (`TestAStandInsImageDoesNotLetTheReplacedPostGoOn`): that post must go on if its spare was merely off.
So is an image of one holder of an update, when the post and the other holder are the only members silent: a spare must take over if that tablet has merely restarted.

**The other choice.** A post could always wait for its panel at a start. That gives up the promise, and still fails when A and B, with one more, are the panel that the image names.
