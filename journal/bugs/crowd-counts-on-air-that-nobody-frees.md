# A crowd that is behind all together counts on air that nobody will free
- State: fixed
- Kind: promise
- Case: campaign seed 2305843009222526906, part of N22
- Found by: the campaign
- Test: `TestOnlyTabletsThatAreCurrentFreeAirForABacklog` in `internal/protocol/core`

**How it showed.** Nine tablets on a channel of 400 lacked 1,000 packets each, and were not current after their minute. That broke `admission`.

**Cause.** Each took in 45 a second, and reckoned on 400, since a slower post would free the copies of the other eight. But those were taking history too, and would free nothing. So all asked for a slower post far too late.

**Fix.** A beacon says whether its node is catching up. A tablet counts only the copies of those that are not, and divides them among those that are.

**Cost.** One spare bit of the beacon.
