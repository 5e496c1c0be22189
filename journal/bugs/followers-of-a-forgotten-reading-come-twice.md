# The readings behind one whose confirmation was lost can come twice too
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestOnlyAForgottenReadingComesTwiceAndNotThoseBehindIt` in `internal/api/bridge/mqtt`, which skips while this shows

**How it shows.** A broker that uses packet ids again may give the next reading the last one's, so the bridge forgets that one before it confirms it. If the confirmation is lost, it comes twice. So do the readings that
arrived before the connection ended. The fourth release's manual allowed only the first. Mosquitto counts on, and the model shows this only at a broker that does not.

**Cause.** By reading: the forgotten reading is given a place one round of ids later, and so are all behind it. They then match neither the bridge's record nor its notes.

**Why it is open.** The model had been changed to excuse them, and a second reader put its limit back. A follower is still on record, so it was never confirmed, and its id cannot have been used again.
The bridge could match it by that id, and keep its first place. Places would then no longer rise within a connection, which the notes rely on. It was not built.
