# A reply to an SOS named another crew, and could go to it
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model), before any release had it
- Test: `TestAnSOSIsUnseenUntilItIsMarkedEvenAtTheNextPost`, `TestACallerSeesThatItIsSeenAndACrewOpensThePostsMessages`

**How it showed.** The tablets enrolled as Boat 2 and Boat 3 were called Heron and Boat 2, and Heron sent an SOS. The reply reached Heron, but every screen said "To Boat 2". When the dispatcher added another boat to it, it rang on the wrong Boat 2, and Heron got nothing.

**Cause.** An answer is addressed by the caller's enrolled name, so that no change of call sign can misdirect it. That name was then shown, and offered for editing, where all other names are call signs.

**Fix.** No person sees that name as an address. The post adds the addressee's present call sign to an answer, as it does to a report, and readers get that in `to`. The form shows the call sign, and keeps the enrolled name apart for as long as it is a reply. The post refuses an answer to more than one tablet.

A post that cannot read all the call signs still sends the answer to the caller alone, under the last name that it knows.
