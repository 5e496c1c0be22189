# An order to a team sounds on tablets that the post's roster lacks

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAnOrderToATeamIsNotForTabletsThatTheRosterLacks` in `internal/protocol/ledger/offers`, which skips while it shows. The part that is fixed has `TestAnOrderToACallSignThatBothSidesOfASplitGaveIsRefused`

**How it shows.** A post whose `roster.key` lacks some members takes them to be in every team, and tells the publisher so.

**Cause.** It knows no team of a member that its roster lacks. To leave them out could keep an order from a crew that it is for.

**Mended: one call sign on two tablets.** Each side of a split called one of its tablets Heron, and after the heal an order to Heron was accepted for both. It is now refused, with the exact name of each, as any other use of such a name was.
An answer to a call goes by its sender, so it is taken as before.
