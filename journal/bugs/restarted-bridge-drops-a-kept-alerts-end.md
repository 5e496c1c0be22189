# After a restart, `cot-in` drops the exact copy of a cancellation that had given way
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `test/open/screens2/restarted-bridge-drops-a-kept-alerts-end.py`

**How it showed.** The bridge said `kept the alert of`, and was restarted. The same bytes came over a new connection, and the alarm stayed in the state. A cancellation with a new time has another name, and is not affected.

**Cause.** The new run offers the copy under the name of its first sending, which the belated update has. The post answers that it is a repeat. From reading, a second bridge does the same.

**Tried.** [The part within one run](kept-alert-cannot-be-ended-again.md) is fixed. To go on to the next name whenever the first update is belated was not built: a second bridge's copy of the first sending looks the same, and would end the newer alert.
