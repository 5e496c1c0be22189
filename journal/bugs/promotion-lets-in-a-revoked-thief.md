# A crew's promotion carried a thief's updates into the stream
- State: fixed
- Kind: security
- Case: `operator/promotion-lets-in-a-revoked-thief`
- Found by: an independent tester (a model)
- Test: `TestAPromotionOnTopOfAThiefsTermLetsNothingOfItIn` in `internal/protocol/ledger`

A cut-off crew followed a revoked spare, and then promoted its own. After the heal every tablet delivered the thief's 10 updates, with no warning.

Only a term's own key was looked at, so a sound term could stand on a void one. Now voidness is inherited. The crew's ballot still counts, so its post
opens another term before the thief's, and recovers its own updates. [Judging by the term that made it](../judging-each-term.md) has the design.

Inheritance makes it possible for every term to be void, and a node then stayed in the thief's. Review found that before any run did. It now leaves for no
term at all (`TestASiteWhoseEveryTermIsVoidStartsAfresh`).

Cost: the crew's updates get new numbers, and its post takes none during one more poll.
