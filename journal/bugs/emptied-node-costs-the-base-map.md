# A node that listed no files cost the tablet its base map
- State: fixed
- Kind: promise
- Case: its test
- Found by: a tester, by reading
- Test: `TestAnEmptiedNodeThatIsCutOffCostsNoBaseMap` in `internal/api/livemap`

The map deleted its copy whenever the node listed no base map, as an emptied node that is cut off may. It now believes only a whole list from a current node.
