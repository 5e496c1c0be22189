# A new post lists as missing an absent tablet that had received an order
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestTheListsOutliveTheTabletAndThePost` in `internal/lab/sim`

**Cause.** Only acknowledgements were saved, so a post that restarted or took over had to ask again who had received each order. Campaign seeds 27 and 91002282 showed it.

**Fix.** The post saves a sheet of those that have received an order too, itself among them. The checker now lets no complete list take back anything that it has shown.

**Cost.** While orders are called, the post and its neighbours sync up to once a second, also if nobody acknowledges. They keep 1,024 such sheets, in 512 KiB.
