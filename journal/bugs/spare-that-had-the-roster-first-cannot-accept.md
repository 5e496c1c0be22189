# A spare that got the new roster before the post would not count the late tablets
- State: fixed
- Kind: hang
- Case: `core/spare-that-had-the-roster-first-cannot-accept`
- Found by: a tester (a model)
- Test: `TestASpareThatHadTheRosterFirstCountsTheLateTablets` in `internal/protocol/ledger`

**How it showed.** The spare took over with its whole panel in reach, and refused updates until an earlier member came back.

**Cause.** A late tablet counts once an earlier member other than the post has saved that it exists. The spare's own word satisfied the post, so nobody else gave one, and it was worth nothing once the spare led.

**Fix.** A member signs a welcome if that is needed under the post, or under any spare.

**What it cost.** One more fact, when the files are copied in that order.
