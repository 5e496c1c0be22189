# A warning said that no tablet had what one in reach did
- State: fixed
- Kind: wrong
- Case: `rulings/warning-says-nobody-has-what-a-tablet-in-reach-has`
- Found by: an independent tester (a model)
- Test: `TestARulingAdmitsNothingOfWhatItsSignerCouldNotGet` in `internal/protocol/ledger`

**How it showed.** A ruling had a gap of 16,364 updates. A tablet came back with them, and the post still said "no tablet in reach has any of it".

**Cause.** The warning counted only what lay beyond the ruling's end, and took a count of none for that.

**Fix.** A post or spare counts what it has copied of a gap, which is 4,096 packets at most. With no count, the warning now says only that none has come.

**Cost.** None.
