# A second tap on Dismiss removed the next order too
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestNothingThatComesUnderAFingerCanBeDismissedAtOnce` in `internal/api/livemap`

**Cause.** Only a new order's button was held back for a second. An old order that slid under the finger was not, nor was an alarm whose words changed in place.

**Fix.** The page compares each button's place on the screen before and after it draws. A button rests for a second after it has moved, after its words have changed, and after any dismissal.
"Dismiss all" takes only the words that have been shown for a second.

**Cost.** Orders are dismissed at one a second at most, or all at once.
