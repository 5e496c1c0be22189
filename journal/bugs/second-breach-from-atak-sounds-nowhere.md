# A second breach from a crew's ATAK sounded nowhere
- State: fixed
- Kind: wrong
- Case: `second-breach-from-atak-sounds-nowhere`
- Found by: a tester (a model)
- Test: `TestABreachAfterItsCancellationIsUrgentAgain`

**How it showed.** A breach was raised, cancelled and raised again within two minutes. The second went as a routine repeat.

**Cause.** The bridge remembered alerts by their subjects, and a cancellation's is not that of a breach or an addressed alarm.

**Fix.** A cancellation forgets all the alerts of its uid.
