# A revoked spare drew the publishers, or blocked them
- State: fixed
- Kind: loss
- Case: upgrade/revoked-spare-draws-the-publishers, upgrade/revoked-spare-blocks-the-publishers, operator1/tablet-revoked-while-away-is-never-told
- Found by: a tester (a model)
- Test: `TestASpareThatWasRevokedWhileAwayIsToldWhenItCalls`, `TestANodeThatAnotherListsAsRevokedIsNeverChosen`

`publish --node POST,SPARE --urgent` went to a revoked spare for its higher term, printed a number and exited 0. No member got the order. Where that spare had no tablets, nothing could be published.

Members dropped a revoked node's link without a word, so it took itself for the post for good. A revoked tablet said that it was cut off, and kept its SOS queued.

A node now sends a revoked caller its revocation before it lets the link go. If that frame is lost, the next call gets another.

That does not reach a spare whose HTTP answers over mobile data, and which has no link. So a program with several nodes also passes over one whose key another lists as revoked, and remembers that while it runs. Readers do so too.
A command that has never heard from an honest node cannot know.

Cost: one more frame for each such call. A reader with several nodes asks for their status every 2 s, and waits up to 1 s for it when it connects.
