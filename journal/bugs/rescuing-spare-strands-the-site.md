# A cut-off spare that rescues a branch can make a branch of all that the working post has accepted
- State: open
- Kind: wrong
- Case: N102
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

A cut-off spare that renumbers a branch can still turn all that the working post has accepted into a branch: if it finds two tablets, if the news takes over 15 s, or at a node that restarts meanwhile.

At 89f110f the evidence was in bugs/lone-spare-strands-the-site; journal/a-post-for-every-branch.md. [A part](lone-spare-strands-the-site.md) is fixed.

It has no fix yet.
