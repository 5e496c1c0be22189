# Reply took over the order that was being typed
- State: fixed
- Kind: loss
- Case: S9
- Found by: a tester (a model)
- Test: `TestAReplyAndAnOrderKeepTheirOwnDrafts`

**How it showed.** The order's words, place and expiry went to the caller or were typed over. A closed reply's address came back in the next order.

**Cause.** Both used one draft, and Reply changed only its address.

**Fix.** Each call's reply has a draft of its own, to which the form is lent until it closes.

**What it cost.** Nothing.
