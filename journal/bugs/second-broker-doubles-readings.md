# What was saved under another `--broker` was left behind, or came twice
- State: fixed
- Kind: loss
- Case: `connectors/second-broker-doubles-readings`
- Found by: an independent tester (a model), and review
- Test: `TestWhatASecondBrokersBridgeHasSentForTheFirstsDoesNotComeAgain`, `TestWhatWasSavedUnderAnotherAddressGoesWhenABridgeGoesBackToAnEarlierOne` in `test/system/bridges`

**How it showed.** A second broker's bridge, first run while the first's was stopped, sent that one's 200 saved readings, which then came again. A bridge that went back to an earlier address sent none of what it had saved meanwhile.

**Cause.** A first run with an address was taken for [a change of broker](changed-broker-strands-saved-readings.md), and no other run was. The new broker's silence then counted as proof that the readings would not come again.

**Fix.** At every turn a bridge publishes what stopped ones with a topic in common have saved under other addresses, and gives the spools back with that noted. Only a reading's own broker can show that it will not come again.

**Wrong turns.** Asking the other address would not do: a broker that does not answer may be lost, or only switched off.

**Cost.** Such a spool stays for seven days if its bridge never returns. That bridge stands by while its readings are being published.
