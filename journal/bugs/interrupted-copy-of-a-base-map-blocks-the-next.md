# An interrupted copy of a base map blocked the next
- State: fixed
- Kind: promise
- Case: `tablet/interrupted-copy-of-a-base-map-blocks-the-next`
- Found by: a tester
- Test: `TestAnUnfinishedCopyOfABaseMapGoesAtTheStart` in `internal/api/livemap`

Nothing deleted the unfinished file, which counted against the free space. The map now deletes such files as it starts.
