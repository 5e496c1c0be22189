# A keyed report comes twice if its tablet has lost its disk and the post lacks history
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Neither can tell that the key has been used. The caller would have to say that a key is new.

It has no fix yet.
