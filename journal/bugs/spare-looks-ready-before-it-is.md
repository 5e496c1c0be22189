# A spare shows the panel and `takeover` before it could take over
- State: fixed
- Kind: hang
- Case: `TestASpareStandsInWhileThePostIsOff`
- Found by: CI
- Test: `TestASpareTakesOverFromTheMomentThatItSaysItWould` in `internal/protocol/ledger`

**How it shows.** The post stops just after every node shows the panel. The spare waits for good, and says that "it was away, or has lost its disk". On a busy machine that was 1 of 8 batches of three runs.

**Cause.** A site's first panel named no spare as an heir. That took another flood, a sync and a second panel. Meanwhile `takeover` showed only the spare's setting.

**Fix.** A spare shows neither the panel nor `takeover` until it is an heir, is briefed and can write. With that, 80 runs of 80 passed. It also stands by during a site's first poll, and the post saves it as a rival before it names its first panel (`TestASpareTakesOverOnASitesFirstPanel`).
A spare that the post has never named still waits, since [the other members' answers are no proof](../trusting-a-folder.md#a-takeover-on-every-other-members-answer).

**Cost.** Up to one more sync before a new site's first panel.
