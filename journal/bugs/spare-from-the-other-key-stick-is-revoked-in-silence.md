# A spare made with the other key stick was revoked as a plain tablet
- State: fixed
- Kind: security
- Case: `leads/spare-from-the-other-key-stick-is-revoked-in-silence`
- Found by: an independent tester (a model)
- Test: `TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished` in `cmd/tidecast`

The stick had no `post.key` for it. With the post off, the command left it every term and gave no notice, so its thief's promotion stood.

What a revocation says no longer depends on the stick's folders. They only decide whether the command waits for a post to be heard. It cost nothing.
