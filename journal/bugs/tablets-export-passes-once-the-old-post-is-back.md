# A tablet's record passed for whole while another promoted spare was still away

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestTheOldPostsReturnSaysNothingOfAnotherPromotion`

**How it showed.** A site split in three, and two spares were promoted. The old post's side met one of them. A tablet's `export` and `read` then exited 0, without five updates that the other had accepted. The post's export exited 1.

**Cause.** A promotion counted as settled once the old post had signed where its own term ended. That says nothing of another term that left the same one.

**Fix.** Only the post's word that it has heard from all settles it, and the post now signs that in this case too.

**What it cost.** One more signed word for a promotion whose old post comes back. After an upgrade, tablets' records of such a promotion fail until the post has signed it.
