# A tablet with a dead card slowed the post past the minute
- State: fixed
- Kind: promise
- Case: seed 4611686018428298087
- Found by: the campaign
- Test: `TestATabletThatWaitedForItsCardDatesTheChangeFromItsStart` in `internal/protocol/admit`

The post accepted 84.7% of what was due in the first window. A tablet had restarted with a dead card, and waited 15 s for it before it joined the stream. It then dated the site's last change 6 s back, the
longest that linking takes. So its minute ended 7 s after the true one, and its ceiling held the post to 4 packets/s for the first 2 s that count.

A tablet that is first in touch within 21 s of its start now dates the change from that start. The trial gets 94%, and is kept. A date that is too early only makes the tablet slow the post a little sooner.
