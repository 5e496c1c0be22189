# A switch of topics can repeat readings if it is cut short, or they are equal
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestASwitchRepeatsNothingThoughItIsCutShortOrItsReadingsAreEqual` in `internal/api/bridge/mqtt`, which skips while this shows

**How it shows.** [The two copies of a reading in a switch](reading-in-a-switch-comes-twice.md) are not paired in these cases. No reading is lost.

- The connection ends before both are read and saved. If it ends while a topic is in both queues, that topic comes twice until the bridge is back.
- One topic has equal readings in two different steps of one switch. Counts of identifiers cannot then say how many there were, and the bridge takes the most.
- The broker has no subscription identifiers, or a filter is shared.

The kill model allows a reading in a switch one repeat for each further subscription that matches it, up to four. The fourth release's allowed four for any.

**Why it is open.** The counts live in one connection's memory. A later one that saw only some of the copies could leave out a reading, so they would have to go into the notes before each confirmation.
A marker could settle the equal readings, with the counts to fall back on when it does not come. Neither was built.
