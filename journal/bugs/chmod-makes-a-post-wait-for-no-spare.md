# After a `chmod` of its folder, a post waits for a spare that the site does not have
- State: fixed
- Kind: hang
- Case: `order2/chmod-makes-a-post-wait-for-no-spare`
- Found by: an independent tester (a model)
- Test: `TestAChmodCostsAPostWithNoSpareNothing` in `internal/protocol/ledger`

**How it shows.** It takes several faults (`chmod -R` on the running post's folder; later a restart with two of the panel off). The tester saw this: on a site with no spare, a post with a whole log and four tablets waited the whole 50 s "in case a spare has taken over". 89f110f passes.

**Cause.** Any change to the time of `lock` makes it forget its rivals, even where its anchor shows that the folder is its own.

**Fix.** A post forgets its rivals only when it also doubts its log.

**Cost.** None.
