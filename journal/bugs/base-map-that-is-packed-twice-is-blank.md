# A base map whose tiles were gzipped twice was blank, with no word
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestABaseMapThatIsPackedTwiceIsNamed` in `internal/api/livemap`

The page's libraries draw nothing for a tile that is still packed, and bad gzip was blamed on the map's program. The page now names both, and opens a file whose `json` is empty.

The tester also saw the map try to copy its own name for the last base map, which held up the next copy for a minute. It no longer does; that part has no test. No cost is known.
