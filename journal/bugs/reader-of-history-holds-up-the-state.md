# A reader of the whole history delays a new tablet's exact state

- State: open
- Kind: promise
- Case: none
- Found by: the first trials of pages
- Test: `TestAReaderOfHistoryDoesNotHoldUpTheState`

The two readers share the tablet's links, and the state gets no precedence. It is late, and never wrong. No fix has been tried.
