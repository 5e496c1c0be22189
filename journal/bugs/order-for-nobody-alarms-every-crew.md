# An order for an empty list of crews alarmed them all
- State: fixed
- Kind: wrong
- Case: `programs/order-for-nobody-alarms-every-crew`
- Found by: a tester (a model)
- Test: `TestNoClientTakesAnEmptyListOfCrewsForEverybody`

**How it showed.** A script searched for crews, found none, and passed `to=[]`. Every tablet sounded.

**Cause.** The Python and JavaScript clients put nothing in the query for an empty list, and an order with no `to` is for everybody. Go's `To()` gave the empty address, which means the same.

**Fix.** Both clients raise an error. `To()` gives an address with an empty name, which every entrance already refuses.

**What it cost.** A program that meant everybody by an empty list must leave `to` out.
