# A stick gives fewer of the post's updates after other nodes export to it
- State: fixed
- Kind: wrong
- Case: trial 770391
- Found by: the campaign
- Test: `TestARevocationThatItsPostNeverHeardTakesNothingFromAStick` in `internal/host/stick`, and the kept trial 770391

**How it shows.** After a theft, a revocation and two promotions, the post is exported to a stick, and then the other nodes are. `read` gives 15 of the post's 42 updates, and fails with the advice to import a stranded branch. It is 1 of the 500 seeds from 770000, and has shown only in the simulator.

**Cause.** The first guess, that a node which had missed the revocation led the stick astray, had it backwards. The old post was cut off to the end, with a revocation that the new post never heard. The new post's term
built on the thief's, so on the stick it became void. In a mesh that post would open another term and publish its updates again. No post runs on a stick.

**Fix.** An export first tries the node's facts on the stick without writing. If they would undo an honest term there and bring no later one, it writes nothing, exits 1 and says why. A thief's own term is still withheld.

**Rejected.** Leaving the revocation out, or having `read` go on showing the void term. Either would show a thief's updates with no word.

**Cost.** That node needs a folder of its own, until the post has heard and is exported again. Meanwhile the stick shows what the post delivered, which may include a thief's updates. The error says so.
