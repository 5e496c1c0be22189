# A bridge said that the mesh was behind, whatever it was waiting for

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestABridgeSaysWhatItIsWaitingFor`

**How it showed.** On an idle mesh, a `cot-in` that could reach no node said "the mesh is behind".

**Cause.** The notices of a full outbox and of a replaced position were fixed words.

**Fix.** Both give the cause that the last survey found: no node answers, none is the post, the post is not accepting, or the bridge is holding back. Otherwise they say only that the post has yet to accept what came earlier.

**What it cost.** The notices' words have changed.
