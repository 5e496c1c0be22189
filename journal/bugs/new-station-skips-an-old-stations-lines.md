# New station skips an old stations lines
- State: open
- Kind: loss
- Case: `clients2/new-station-skips-an-old-stations-lines`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/new-station-skips-an-old-stations-lines.py`

**How it shows.** It takes plain use. The tester saw this: A new station with its own subject, and the host name and path of one that 89f110f followed with no key, published 0 of its 10 lines, and called its log "edited". 89f110f fails too (7 of 10). It is what is left of `two-gauges-with-one-host-name-lose-readings`.

**Cause.** As the tester read the code: follow/upgrade.go `readEarlierDefault` adopts the shared key's lines, whoever published them.

It has no fix yet.
