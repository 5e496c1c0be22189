# A stick gives fewer of the post's updates after other nodes export to it
- State: open
- Kind: wrong
- Case: trial 770391
- Found by: the campaign
- Test: `test/open/sticks/other-exports-hide-a-sticks-updates.py`

**How it shows.** After a theft, a revocation and two promotions, the post is exported to a stick, and then the other nodes are. `read` gives 15 of the post's 42 updates, and fails with the advice to import a stranded branch. It is 1 of the 500 seeds from 770000, and has shown only in the simulator.

**Cause.** Not traced. A first guess is that a node which has not heard the revocation exports a line that the stick then prefers.
