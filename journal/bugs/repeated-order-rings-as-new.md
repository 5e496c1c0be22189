# An MQTT order that was marked as a repeat rang as a new one
- State: fixed
- Kind: wrong
- Case: `brokers/repeated-order-rings-as-new`
- Found by: a tester (a model)
- Test: `TestAReadingThatMayRepeatSaysSoInItsWordsAndFeatures`

**How it showed.** After a broker's power cut, an order that the dispatcher had cancelled rang again on the map and in ATAK, with no warning.

**Cause.** The screens deleted `may_repeat` as they opened the envelope.

**Fix.** The one function that opens it puts the warning before its words, and in each of its features.
