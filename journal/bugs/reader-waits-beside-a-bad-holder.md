# A reader could wait with no word at a hole whose nearest holder lacked digests
- State: fixed
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestDigestsComeFromBeyondAHolderThatLacksThem` in `internal/protocol/ledger`

**Cause.** A node offered the digests of every packet that it held, so a search for them stopped there even if it had none.

**Fix.** It offers only those that it has, and the search goes past it. A search that finds none takes the place of the holder's answer that it had none.
[A holder of forged packets](forger-hides-a-further-holder.md) is another matter.

**Cost.** A search for digests makes each holder read the ends of its runs in that block. Where nobody has them, it floods the mesh.
