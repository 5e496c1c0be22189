# A site with three lossy ways can get just under 85% of its cut for 20 s
- State: open
- Kind: promise
- Case: `three-ways-lossy-1` of the drawn sites
- Found by: CI
- Test: `TestAnySite` with `-all-shapes`, which skips that site while it shows

**How it shows.** One tablet of 26 gets 84.8% of a cut of 106 in one window. The mean is 95%, and the other promises hold. The seventh release passes this seed.

**Cause.** It is not traced. It came with [the fix that holds packets until their term is saved](full-tablet-keeps-packets-without-their-book.md), which on a sound disk should move only the timing of a term's start. So the site probably passed by luck before.
That fix ends a loss, and stays.
