# A cursor from a lost side of a split waited for ever, with no word
- State: fixed
- Kind: hang
- Case: `branches/cursor-from-a-vanished-term-waits-for-ever`
- Found by: an independent tester (a model)
- Test: `TestACursorFromATermThatNeverComesIsToldAndNotServed` in `internal/api/httpapi`

**How it showed.** A reader with the east's cursor got nothing in 40 s at a western tablet whose stream went on.

**Cause.** `Read` waited without limit for any term above the node's own.

**Fix.** After 5 s, and only where a confirmed post is at work, the reader gets `unknown_term`. It serves nothing, since a reader that has been told of a branch looks just the same to the node. The client reports it and keeps trying, unless it was asked to cross branches.

**Wrong turns.** The 5 s were first to be each reader's own. A binary answer gives its reason only at the next request, so the node keeps the time. A 409 would have stopped a browser that used to wait, so events get it inside a 200.

**Cost.** A Go program that reads such a cursor now gets an error where it waited.
