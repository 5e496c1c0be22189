# A stand-in's own acknowledgement is called confirmed, but the next post lacks it
- State: fixed
- Kind: wrong
- Case: `crews2/stand-ins-confirmed-acknowledgement-is-saved-nowhere-else`
- Found by: an independent tester (a model)
- Test: `TestAStandInsOwnAcknowledgementsAreConfirmedOnceTheyAreInSheets` in `internal/protocol/rollcall`

**How it shows.** It takes several faults. The tester saw this: a crew acknowledges while its spare stands in, and is told `confirmed`. With the spare off, the returned post lists that crew as missing, with `gathering` false. Another crew's acknowledgement of the same moment is listed. 89f110f saved no acknowledgements at the post, and the case cannot be staged there.

**Cause.** A node that leads counts its own as confirmed, and never puts it on a sheet for its neighbours.

**Fix.** The post records what its own book owes, and calls that confirmed only once the batch is saved.

**Cost.** Its crew waits for `confirmed` as others do. A post is not in its own list, so it cannot check the keys of a sheet that has its own number.
