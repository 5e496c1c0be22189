# A member that served forged history could keep a tablet from an honest holder that was further away
- State: fixed
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAForgerBeyondARelayIsPassedOver` and `TestTheOneHonestHolderIsFoundAmongForgers` in `internal/protocol/ledger/fetch`

**Cause.** A tablet gave up a lane that brought a false block. But it has one lane for each neighbour, and a relay always led to its nearest holder.

**Fix.** The tablet sends a complaint along the lane. Each link of that way then costs more in searches, until a minute passes with no complaint. The last link to a forger is on no honest way, so an honest one becomes the cheapest.
Relays cannot check a complaint. So it closes no way, and a false one can only make a search choose another holder.

**A second cause.** The random meshes still hung in more than 10 of 300. After a forgery a block waits for the lane that last had it, and it did so even when that lane was closed. The wait ended just as the next search began,
which made the relay refuse the order, and so on every 2 s. A closed lane is no longer waited for. All of 1,000 meshes now pass.

**Cost.** A new kind of message, which only a forgery causes. It takes a changed program, so this has run in the tests' meshes and not on real processes.
