# A steady reader was cut off before it had the state
- State: fixed
- Kind: hang
- Case: `programs/steady-reader-never-gets-the-state`
- Found by: a tester (a model)
- Test: `TestASteadyClientGetsAllOfALongAnswer`

**How it showed.** Programs that took 50 values a second were cut off after about 9,800 of 40,000. `state --watch` then began again, without end.

**Cause.** One write had 30 s. The kernel wakes a writer only when a third of its buffer has drained, and that buffer had grown to 4 MB.

**Fix.** The connection tries a waiting write again each second, and gives up only when 30 tries in a row have placed no byte. Handlers set no write deadlines of their own.

**What it cost.** Nothing measurable. TCP shows progress only when the client's window opens, so a client that needs over 30 s for a sixteenth of its receive buffer still looks frozen.
