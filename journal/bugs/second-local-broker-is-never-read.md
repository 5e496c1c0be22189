# A second machine's local broker was never read
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestEachMachinesLocalBrokerIsRead` in `test/system/bridges`

**How it showed.** Two machines each had a broker at `127.0.0.1`, and a bridge with the same flags. The second stood by for good, and its broker kept none of 50 readings.

**Cause.** The lease was named after the address, and a loopback address is another broker on each machine.

**Fix.** For a loopback address the lease also names the machine's boot and network. If the two do lead to one broker, the trial for a namesake finds that out.

**Cost.** The second bridge starts three seconds later.
