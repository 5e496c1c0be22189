# A fenced post with no panel in reach keeps its branch to itself

- State: open
- Kind: loss
- Case: none
- Found by: the campaign's seed 4611686018527393390, one of 4,500 new ones
- Test: `test/open/links/fenced-side-with-no-panel-keeps-its-branch.py`

Both sides of a split chain promote a spare. They meet, and their only relay is then revoked and dies. The loser is fenced, and reaches neither the winner nor its panel, so it cannot take over.
Its 30 accepted updates reach nobody, which breaks `eventual`. Nothing is deleted. cc24e33 passes this trial under its own, laxer checker. No fix has been tried.
