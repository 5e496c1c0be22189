# The map did not start with a state file of 512 MiB
- State: fixed
- Kind: promise
- Case: part of N60
- Found by: a reader of the manual
- Test: `TestAFileThatIsTooLargeIsSetAside` in `internal/api/livemap`

No map saves so much, so only damage gives such a file. It was taken for somebody else's. If the map's alerts lie beside it, it is now set aside as any damaged one is.
