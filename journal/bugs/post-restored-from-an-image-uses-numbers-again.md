# A post that is restored from a disk image gives out used numbers
- State: no fix possible
- Kind: wrong
- Case: K16
- Found by: review
- Test: `TestAPostThatIsRestoredFromAnImageUsesNoNumberAgain`, and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` in `internal/protocol/ledger`, which pins it

An image of the whole disk, started among tablets that know nothing newer, gives out numbers that are in use. [Other backups are noticed](restored-post-uses-numbers-again.md).

**What is fixed.** A takeover [trusts no restarted spare or voter](../trusting-a-folder.md), and emptied or restored tablets clear no post.

**Proof.** Issue 49 makes two demands. *Safety:* no old or empty disk gives a number to two updates. *Progress:* a site with no spare must go on with any two tablets. The checker's `admission` excuses a post that reaches two only if another node could be accepting.
Take a post and tablets A, B, C and D, with no spare. All have updates 1 to 10. The post is then cut off from A and B, which run on.

1. The post stops, and starts again beside A and B alone. By progress it accepts update 11, with no operator.
2. An image is made of the post at the same instant. By progress it accepts update 11 with C and D. The image is put back, and starts beside A and B alone, at the same time as in run 1. By safety it must never accept an update 11 there.

The three nodes have the same bytes, clocks and messages in both runs. So waiting breaks progress in the first, and going on breaks safety in the second. It does not help that A and B have never restarted.
A stand-in's image that joins the post which it had replaced is alike (`TestAStandInsImageDoesNotLetTheReplacedPostGoOn`): that post must go on if its spare answers, and was merely off.

**Noticed and mended.** The test then brings C and D back. Within 15 s every node has one stream with all the updates of both histories, and the losing side's readers have had their notice.

[The rules that give up progress](../what-a-starting-post-needs.md) were weighed.

**A second reader upholds this** in full. It rests on two things: "any two tablets" covers a restart with a whole log, as issue 49 says, and the post has no counter off its disk, such as a TPM's.
