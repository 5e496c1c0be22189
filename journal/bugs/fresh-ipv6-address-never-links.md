# A node that started on a fresh IPv6 address never linked
- State: fixed
- Kind: hang
- Case: `outside/fresh-ipv6-address-never-links`
- Found by: a tester (a model)
- Test: `TestANodeLinksOnceItsFreshIPv6AddressIsUsable`

**How it showed.** A tablet with `--listen` started during its address's check for duplicates. It had none of 10 orders a minute later, and linked at once after a restart.

**Cause.** The card's socket could not be bound, and that failure was kept until the list of cards changed. The address was in that list already.

**Fix.** A socket that failed to open is tried again every round.

**What it cost.** Nothing. A kernel that never lets an ordinary user bind to a card, as before Linux 5.7, still refuses such a route, and the status says so.
