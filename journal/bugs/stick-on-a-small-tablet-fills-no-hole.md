# An import into a small tablet passed over history in silence
- State: fixed
- Kind: promise
- Case: `leads/stick-on-a-small-tablet-fills-no-hole`
- Found by: an independent tester (a model)
- Test: `TestAQuotaTrimsTabletsButNeverThePost` in `internal/host/stick`

A stick had the segment that the whole site lacked. Imported into a small tablet, it gave "added 0 packets", and the hole stayed.

**Cause.** What a tablet has shed counted as held.

**Fix.** `import` says how much the tablet has no room for, and that a hole needs an import into the post or a spare. The hole does not fill through that tablet. It is stopped, so it cannot
ask which segment the site lacks, and whatever it gave up for a guess might be a last copy. It exits 0, since seeding a small tablet always leaves history out.
