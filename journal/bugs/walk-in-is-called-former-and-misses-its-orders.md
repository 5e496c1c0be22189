# A new tablet was called former, and its orders went to another

- State: fixed
- Kind: wrong
- Case: `shift/walk-in-is-called-former-and-misses-its-orders`
- Found by: a tester (a model)
- Test: `TestWhatOutlastsAShiftTakesNoCallSign`

**How it showed.** `site add "Boat 9"` succeeded while another tablet had that call sign. The newcomer became "Boat 9 (former)".

**Cause.** The command asked the node only which numbers were taken.

**Fix.** It reads the call signs too, refuses such a name, and passes over it when it makes up names. With no node in reach it cannot know. The publisher is then told if an order to that name is for a tablet that is off duty.

**What it cost.** The node reads its state first.
