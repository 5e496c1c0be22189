# A post with a damaged log can wait for every tablet
- State: open
- Kind: promise
- Case: N87
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnOldHoleHoldsUpNoPostAndIsMendedWhenItsHolderReturns`, which pins it

"A post with a damaged log waits for every tablet" was closed by rewriting the manual round the panel, and its test was deleted.

At 89f110f the evidence was in bugs/X8.

**What is left.** A post whose log is damaged or cut short goes on with all but one of its panel, as the test shows. It waits for every tablet only over a hole from its last term that its index has never read, and that nobody in reach can fill.
It could open its term, and answer `unknown` to new keys, as a promoted post does. That was not built.
