# A node at its limit of connections closes requests that it has not read yet
- State: fixed
- Kind: promise
- Case: none: `TestIdleReadersCannotUseUpThePostsFiles` failed once, on a machine with a load of 130
- Found by: review
- Test: `TestARequestThatAStalledNodeHasYetToReadKeepsItsPlace`

**How it showed.** Readers got an end of file, where they are promised a stream or a refusal with its reason.

**Cause.** At the limit, a connection with no request for a second makes way. A node that stalls for that second has read no request, so its waiting clients look idle. This is inferred from the code: the one failure left no trace, and a client that stalled would show the same.

**Fix.** A connection with unread bytes is not idle.

**Cost.** One system call for each connection that is about to be closed.
