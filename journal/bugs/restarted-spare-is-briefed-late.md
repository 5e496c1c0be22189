# A spare that has just restarted is not briefed for 4 s, and cannot take over
- State: fixed
- Kind: hang
- Case: `order4/restarted-spare-is-briefed-late`
- Found by: an independent tester (a model)
- Test: `TestARestartedSpareIsBriefedAtOnce` in `internal/protocol/ledger`

**How it shows.** With two tablets off, a spare restarts and has 2 s of the stream. The post is killed, and the spare waits for good.

**Cause.** A node's rounds begin at a random number, and relays dropped a lower one for 4 s. So about half of all quick restarts asked for their briefing in vain.

**Fix.** The high bits of a round name the run of its node. Rounds are compared only within a run, and a new run passes at once. Until it is briefed, the spare [does not look ready](spare-looks-ready-before-it-is.md).

**Cost.** A node remembers up to eight runs of each spare or member of the panel.
