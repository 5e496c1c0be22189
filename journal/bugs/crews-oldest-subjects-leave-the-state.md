# Past a crew's share of the state, its oldest markers left every screen

- State: fixed
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAMarkerThatIsPastItsCrewsShareOfTheStateStays`

**How it showed.** A crew shared 60 outlines of 10 KB. Another crew's ATAK, a new ATAK and the map each had 50, and nobody was told.

**Cause.** The post makes room in the state by removing the crew's oldest subjects, and the screens took that removal for a deletion. [Calls are spared](share-of-the-state-drops-a-call.md).

**Fix.** Such a removal has the stamp of the value that it takes out, and nobody else can remove a crew's subject. So the screens now keep just that value, until its crew or the dispatcher ends it. All three then had 60.
To refuse the new subject was [an earlier design](reports-overtake-or-lose-their-subject.md), and would leave a busy crew's newest markers out of the state.

**What it cost.** The state itself still holds only 512 KiB for a crew. So a late tablet gets the older markers with the history, as it does any that has no subject, and a program that reads the state does not see them.
