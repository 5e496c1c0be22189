# A reader with two nodes never connected over a round trip of 2.2 s
- State: fixed
- Kind: hang
- Case: clients2/subscriber-with-two-nodes-never-starts-on-a-long-line
- Found by: a tester (a model)
- Test: `TestAReaderOfSeveralNodesHasItsWholeTimeToConnect`

[The check for a revoked node](revoked-spare-blocks-the-publishers.md) caused it, by using one of the 5 s that a node has to answer.

It now comes before that time begins. It cost nothing.
