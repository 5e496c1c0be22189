# An update that lay in a hole which the post had never read was published again
- State: fixed
- Kind: wrong
- Case: `clients/key-publishes-twice-after-promotion`, `branches/damaged-post-publishes-a-retry-twice`, `branches/stranded-update-in-a-hole-is-published-twice`, K13
- Found by: an independent tester (a model)
- Test: `TestAKeyThatMayLieInAnUnreadHoleWaitsUntilThatIsMended` in `internal/protocol/ledger`, `TestKeysAreNotForgottenWhileAHoleThatNoAnswerListsIsBeingFetched` in `internal/protocol/ledger`, `TestPlantedBugs` in `internal/lab/campaign`

**How it showed.** After a promotion with history missing, `publish --key` sent 100 lines a second time and exited 0. A post that had lost its index, and a stranded update beside a hole, did the like.

**Cause.** A key that the index lacked was taken for new, unless its publisher had a later update beyond the hole.

**Fix.** While a hole is unread, such a key gets `unknown`. [Beside a hole](../beside-a-hole.md) has the options. The wait ends when every tablet says that it cannot mend the hole. But an answer listed only a tablet's 35 longest runs, and nothing on its shelf. It now says if there is more, and the post then waits for its searches to fail too.

**A fix that failed.** Always waiting for the searches. It kept new keys out for 6 s after every such start, and two tests said so.

**The campaign** now offers old updates again after each promotion, and stages a spare with an empty disk. With the wait taken out, 3 of the first 7 such trials deliver an update twice.

**Cost.** New keys wait too while the hole is unread. In return a post no longer waits for `promote` over a hole that its index covers. A key whose only trace is gone from every disk is forgotten, and no system could know it.
