# After a branch, the older of two values can stand if the posts' clocks differ, or the post restarts during the rescue
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Clocks decide between updates that nothing else orders, and what the post knows of retries is only in memory. See [superseded updates](../superseded-updates.md).

It has no fix yet.
