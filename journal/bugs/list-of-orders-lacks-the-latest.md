# The list of the latest orders lacked the newest for up to 8 s
- State: fixed
- Kind: wrong
- Case: `trace/list-of-orders-lacks-the-latest`
- Found by: a tester (a model)
- Test: `TestTheListOfOrdersHasEachAsSoonAsThePostHasDeliveredIt`

**How it showed.** With one order a second, `GET /v1/orders` left out up to eight that were accepted, and did not say so.

**Cause.** The search for new orders waited for the back-off that spares the mesh a roll call for each one.

**Fix.** Whoever asks for the list has the search begin at once. The roll call for what it finds still waits for the back-off.

**What it cost.** A request reads the packets of the orders since the last.
