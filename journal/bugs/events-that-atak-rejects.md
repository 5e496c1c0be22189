# Three kinds of event were served in a form that ATAK drops
- State: fixed
- Kind: promise
- Case: `bridges/events-that-atak-rejects`
- Found by: an independent tester (a model)
- Test: `TestWhatGoReadsAndATAKDoesNotIsMended` in `internal/base/cot`

They had a stale time in 9999, a start in year 1, or an emoji written as two references. Go's parsers take all three, so nothing was mended or counted.

Times are now brought within 1970 to 2106, and the two halves of a character are joined. This follows ATAK's source, as the tester read it; no real ATAK was tried.
