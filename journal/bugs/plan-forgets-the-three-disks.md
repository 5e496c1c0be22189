# The plan said that a site of two tablets could lose one
- State: fixed
- Kind: wrong
- Case: `lab/plan-forgets-the-three-disks`
- Found by: an independent tester (a model)
- Test: `TestAPlanSaysWhatOneLossWouldDo` in `internal/lab/plan`

**How it showed.** It promised the rate with any one tablet stopped. The post then accepted nothing.

**Cause.** It looked only at the cut.

**Fix.** A loss that leaves the post fewer than two tablets is said to stop the whole site. Three older tests had expected the milder words for just such sites.
