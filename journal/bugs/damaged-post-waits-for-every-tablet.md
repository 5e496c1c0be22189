# A post with a damaged log can wait for every tablet
- State: fixed
- Kind: promise
- Case: N87
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAPostWithAnUnreadHoleGoesOnAndGuessesNoKey` in `internal/protocol/ledger`

A post with a hole that its index had never read, and that nobody in reach could fill, accepted nothing until every tablet had answered.

**Cause.** It could not tell a new key from one in the hole, and waited before its term for that. But a post in its term already answers `unknown` to such keys.

**Fix.** The wait is deleted. The post opens its term on the usual proof, and takes running publishers and updates with no key. The test that demanded the wait now demands that a key in the hole is never taken for new.

**Cost.** None. New keys wait as long as they did, and the status warns of that.
