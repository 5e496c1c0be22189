# A node could not start on the address that it had just closed
- State: fixed
- Kind: crash
- Case: K41
- Found by: review
- Test: `TestANodeStartsOnAddressesThatAChildHoldsForAMoment` in `.`

**How it showed.** `TestThePageShowsARealSiteAndThenThatThePostIsGone` failed now and then with "address already in use", when it restarted a node while
another test started Chromium. A loop of `Start` and `Close` failed 4 times in 1,500 beside forks, and never without.

**Cause.** A child holds copies of all its parent's sockets from its fork until its exec. If `Close` falls in that moment, the address stays bound after
`Close` has returned. Any program that embeds a node and starts children can meet this.

**Fix.** `rebind.Patiently` tries an address that is in use for about a second. The radio's socket, the HTTP listener and the lock that stands in for `flock`
all use it. The lock is a socket too, so it had the same fault. `flock` itself does not, since it is released by a call and not by closing.

**What was not taken.**
- Holding `syscall.ForkLock` round the close, as `porttest` does for its probe. The parent of a `vfork` goes on when the child's memory is replaced, which
  Linux does before it closes the child's files. So the lock narrows the gap and does not shut it.
- `SO_REUSEADDR` on the UDP socket. Two running nodes could then share a port, and neither would be told.

**Cost.** An address that really is in use is reported a second later.
