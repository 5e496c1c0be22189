# A marker that was tried at the post and placed at the spare became two
- State: fixed
- Kind: wrong
- Case: S12
- Found by: a tester (a model)
- Test: `TestAMarkerThatIsTriedAtThePostAndPlacedAtTheSpareIsOne`, `TestTheDispatchersDraftIsSentOnceAndNeverSwallowed`

**How it showed.** After the hand-back the dispatcher tried again, as the form advised, and both markers stood.

**Cause.** An order's key is drawn from its words, so both screens draw the same. A marker's was random.

**Fix.** It is drawn from the marker's name, its kind and its place to three decimals. A key that the screen has seen in use is passed over.

**What it cost.** Two taps that round to different places are still two markers.
