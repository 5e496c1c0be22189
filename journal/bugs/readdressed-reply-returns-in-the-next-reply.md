# A reply that was readdressed vanished, and came back in the next reply

- State: fixed
- Kind: promise
- Case: `readdressed-reply-returns-in-the-next-reply`
- Found by: a tester (a model)
- Test: `TestAReplyThatIsReaddressedIsAnOrdersDraft`

**How it showed.** The dispatcher began a reply, changed To, and closed the form. Send an order no longer had the words. The next Reply had them, addressed to the caller again.

**Cause.** The draft had become an order, but was still kept under the call.

**Fix.** When the form closes, such a draft is put aside. Send an order brings it back until it is sent or its words are cleared, and then the order that was there before.

**What it cost.** One draft is put aside at a time. A second, or one that may have been sent, stays with its call as before.
