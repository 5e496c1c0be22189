# A tablet that came back dated a takeover by its own return
- State: fixed
- Kind: wrong
- Case: `shift/takeover-is-dated-by-when-a-tablet-heard`
- Found by: a tester (a model)
- Test: `TestOnlyANodeThatSawTheRoleMoveSaysWhenThatWas` in `internal/node`

**How it showed.** A tablet that had been off said that the spare took over 1 s ago, when it was 42 s.

**Cause.** The age ran from the moment at which the node entered the term.

**Fix.** Only a node that heard the term's poll reports the move. The times in the term's name and packets were no use, since a quiet site gives a tablet nothing to compare them with.

**What it cost.** A node that was away names the present post, but not the one before.
