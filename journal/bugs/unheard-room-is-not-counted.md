# Tablets may shed down to one copy though a roomy tablet or a replaced post is only switched off
- State: open
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Only spares, and tablets that have answered a roll in this term, count as room for a second copy.

It has no fix yet.
