# Six ordinary exports were refused whole
- State: fixed
- Kind: promise
- Case: `lab/plan-refuses-ordinary-exports`
- Found by: an independent tester (a model)
- Test: `TestEveryPinIsReadWhateverItsNameOrLayer` in `internal/lab/scenario/places`

**How it showed.** A pin with no name, two with the same, a long name, a name in a data field, and a linked layer each stopped the plan.

**Cause.** Pins were held to the rules for members' names, and KML's data fields were not read.

**Fix.** Pins get usable names, and the plan lists each change. The post is still found by the names as given, so two pins called "Post" raise a question. A sheet's doubled row is still refused, since it is easy to mend and may be a mistake.
