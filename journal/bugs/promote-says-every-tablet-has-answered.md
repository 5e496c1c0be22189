# `promote` said that every tablet had answered, when two had not
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAPostWithAnOldRosterDoesNotTakeItsAnswersForEverybodys` in `internal/protocol/ledger`

**How it showed.** A post was restored from a backup that was older than two tablets, which alone held 50 accepted updates. It rightly waited for `promote`, but listed nobody, and the command then printed "Every tablet has answered."

**Cause.** The post knew of those tablets [only by number](old-roster-leaves-out-late-tablets.md), and the status left out each member that it could not name.

**Fix.** It lists them as `#3` and `#4`.

**Cost.** None.
