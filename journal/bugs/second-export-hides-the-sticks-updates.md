# A second export hid updates that the stick had given
- State: fixed
- Kind: wrong
- Case: operator1/second-export-hides-the-sticks-updates
- Found by: a tester (a model)
- Test: `TestAStickWithBothSidesOfASplitGivesBoth`

`read` printed all 520 updates of the post's stick. Once a spare from the other side of a split had been exported to it, the higher term made 500 of them a branch. `read` counted those and exited 1, but only a running site could give them back.

`read` now prints them after the stream, marked `stranded`, and still exits 1. Refusing the second export was the other way, but a stick is how a branch is carried to the post.

It cost nothing. `--files` does not save a file that only a branch has.
