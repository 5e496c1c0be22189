# Five trials that missed `rate` or `delay` now pass only because timing changed
- State: open
- Kind: promise
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

They include the kept trials `many-equal-cuts` and `60012061`. None was traced.

It has no fix yet.
