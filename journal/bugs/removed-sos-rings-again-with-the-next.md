# An earlier press of a removed SOS stood again with the crew's next
- State: fixed
- Kind: wrong
- Case: `removed-sos-rings-again-with-the-next`, `removed-sos-returns-with-the-next`
- Found by: a tester (a model)
- Test: `TestARemovedSOSTakesItsEarlierPressesWithItForGood`

**How it showed.** A crew had pressed twice, and the dispatcher had removed the call. At its next SOS the first press rang again, as unseen.

**Cause.** Remove named only the last press, and the others counted as over only while that was the last.

**Fix.** Remove names each earlier press that stands.

**What it cost.** One routine update for each press.
