# A tablet sends again only the last 2 MiB of the reports that a thief's post accepted
- State: open
- Kind: loss
- Case: none
- Found by: review
- Test: `TestEveryReportThatAThiefAcceptedIsSentAgain` in `internal/protocol/uplink`

A revocation withholds all that a stolen post accepted, crews' true reports too. Their senders send them again, but each keeps only its last 2,560 pieces. Of three photos of 1 MiB, the first stays withheld until
an operator runs `republish`. Its sender was told that it was accepted, and is told nothing more.

A sender cannot know which post will turn out to be stolen, so a fix would keep accepted reports for as long as the disk has room, and give that room back when the log needs it. That is not built.
