# A private message also went to its call sign's last holder
- State: fixed
- Kind: wrong
- Case: `brokers/private-chat-goes-to-the-call-signs-last-holder`
- Found by: a tester (a model)
- Test: `TestAPrivateMessageGoesByItsUIDAndNotByACallSignThatHasPassedOn`

**How it showed.** A tablet was renamed, and a second took its name as a call sign. Both got a private message for the second.

**Cause.** A match with any one address was enough, and a tablet always answered to its enrolled name. The map and ATAK each had a test of their own.

**Fix.** `cot.Recipient.Gets` is the one test for both screens. Where a message names a crew's uid, only that counts.
