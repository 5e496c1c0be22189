# After a lost disk, a tablet whose clock was set back can leave its older report in the state
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Where nothing else orders two of a crew's reports, the tablet's clock does. It lasts until the tablet hears of both.

It has no fix yet.
