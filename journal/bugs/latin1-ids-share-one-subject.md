# Names that were not UTF-8 shared one subject
- State: fixed
- Kind: wrong
- Case: api/windows-names-share-one-subject, state/latin1-ids-share-one-subject
- Found by: a tester (a model)
- Test: `TestASubjectIsNotMadeOfTextThatIsNotUTF8`

With `--subject-from id`, Brück and Bröck in Windows-1252 replaced each other in the state. `json.Unmarshal` put U+FFFD for each bad byte before the subject was checked, as it does for a lone surrogate.

A field with that character is now refused, with the cause. That also covers a logger which has already made the replacement.

Cost: such a feed stops until it is sent as UTF-8.
