# Tablets shed down to one copy though a large tablet is only off, if just one small tablet had met it and has left too
- State: open
- Kind: loss
- Case: its test
- Found by: a developer (a model), by reading
- Test: `TestALargeTabletCountsThoughOnlyALateRelayHadMetIt` in `internal/protocol/ledger`, which skips while it shows

**How it shows.** A small tablet meets a large one out of the site's reach. The large one goes off. The small one joins a site that is already shedding, and later leaves. The others then shed to the post's copy, and would lose those updates with its disk.
If the large tablet is on when the small one joins, they keep a second copy.

**Cause.** [Word of a roomier member](large-tablet-behind-a-small-one-is-forgotten.md) is passed on only before the first roll. Later the small tablet's answers name it as silent, but nobody saves that.

**What was tried.** To pass the word on after a roll too made a kept trial break `admission`, for a reason that was not traced. To save the member that an answer names is not tried.

**Also by reading.** A former post that goes off before it has answered any roll under its successor counts only against a quota, so full disks do not wait for it.
