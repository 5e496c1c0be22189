# The post takes over 100 MB for 200,000 subjects

- State: open
- Kind: promise
- Case: its test
- Found by: its author, on real nodes
- Test: `test/open/state/post-passes-100-mb.py`

While they are published flat out, the post peaks at 130 to 140 MB, and at 73 MB for the same updates with no subjects. A tablet that reads the whole state takes 96 to 99 MB. The aim is under 100 for any node.
