# After a post is revoked, absent tablets' acknowledgements vanish until they return
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

The sheets that it signed are void.

It has no fix yet.
