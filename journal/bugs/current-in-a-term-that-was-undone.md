# A node said that it had been current, by a term that was undone
- State: fixed
- Kind: wrong
- Case: campaign seed 4611686018522399125
- Found by: the campaign
- Test: `TestANodeThatComesBackToATermKnowsOnlyWhatItKnewThere` in `internal/protocol/core`

A revoked spare forced a term during a split, and was current in it. The term was undone 0.1 s later, and the node went back to the old one, whose post had accepted over 100 more updates.
It kept the moment from the undone term, so its status said that it had been current a second ago. Any tablet that had followed it could have said the same.

A node now remembers its moments as it leaves a term, and takes them back if it returns.
