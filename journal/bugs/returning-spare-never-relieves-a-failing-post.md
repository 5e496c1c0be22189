# A spare that returns never relieves a post whose disk is failing
- State: fixed
- Kind: hang
- Case: `order2/returning-spare-never-relieves-a-failing-post`
- Found by: an independent tester (a model)
- Test: `TestASpareThatWasAwayRelievesAFailingPostOnceEveryMemberHasAnswered` in `internal/protocol/ledger`

**How it shows.** It takes several faults (the spare is off for 20 s; the post's disk then takes no writes). The tester saw this: with the whole site in reach, the spare refused for the whole 45 s, with "no word from post", though the post was running and in reach. A disk that is only full passes. 89f110f passes. The wait may count as "the post is lost while the spare has been away", but the reason misleads.

**Cause.** A spare may bid only once the post has saved it as an heir, which this post cannot do.

**Fix.** A spare that hears a failing post gives the heirs 10 s, and then bids. That post answers, and says that it could not save its promise. Such an answer counts once every other member has saved one.
If the post forgets its own, it then has nobody to resume with, since [emptied tablets do not clear it](posts-first-card-uses-numbers-again.md).

**Cost.** While a tablet is away the spare waits, and names it. The post could otherwise restart and go on with that tablet.
