# The post takes over 100 MB for 200,000 subjects

- State: fixed
- Kind: promise
- Case: `tools/latecomer/measure.py PROGRAM state 200000`
- Found by: its author, on real nodes
- Test: `TestValuesOfOneKindTakeUnderHalfTheirRoom` in `internal/protocol/ledger/table`

While they are published flat out, the post peaks at 130 to 140 MB, and at 73 MB for the same updates with no subjects. A tablet that reads the whole state takes 96 to 99 MB. The aim is under 100 for any node.

The table took 44 MB, and the encoder's index 13. [Both are now smaller](../state-in-the-log.md#memory).
