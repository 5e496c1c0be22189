# A cut-off crew was told that its answer had got through
- State: fixed
- Kind: wrong
- Case: `tablet/answer-shown-as-through-while-cut-off`
- Found by: a tester
- Test: `TestAnOldOrdersAnswerCountsUntilThePostHasIt` in `internal/api/livemap`

The button counted only the latest 16 orders, so an answer to the 17th was in no count. It now counts all, and the map asks about each until the node confirms it. That is one request a second for each answer that waits.
