# A feed of whole numbers or coordinates swallows a typed one

- State: open
- Kind: promise
- Case: what is left of `feed-of-figures-swallows-a-typed-number`
- Found by: a developer (a model), as what a fix left
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** [Nothing tells the two apart](feed-of-figures-swallows-a-typed-number.md) if neither has a subject.
