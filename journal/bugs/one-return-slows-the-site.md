# After one tablet's return, the whole site can fall to a tenth of its rate for 10 s
- State: open
- Kind: promise
- Case: N88
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestBacklogsAtTheEdgesOfThePromiseAreCleared`, which pins it

After one tablet's return the whole site can still fall to a tenth of its rate for 10 s; the limit of 0.45 and its skip were deleted as not promised.

At 89f110f the evidence was in 99eb5251; bugs/K42.

It has no fix yet.
