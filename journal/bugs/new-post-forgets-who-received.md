# A new post lists as missing an absent tablet that had received an order
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Only acknowledgements are saved, so a post that restarts or takes over must ask again who has received each order. Campaign seeds 27 and 91002282 showed it. A second bitmap in the saved sheets would end it.

It has no fix yet.
