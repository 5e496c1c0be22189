# A node with `--http` would not start out of range
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestANodeLinksBeforeItHasItsHTTPAddress` in `test/system/paths`

**How it showed.** A spare served HTTP on its Wi-Fi address, as the page on alerts asks. It restarted out of range of that Wi-Fi, and exited 18 times in 40 s. The tablet behind it, on another network, got nothing.

**Cause.** The same as [that of `--listen`](listen-out-of-range-stops-the-node.md). That fix was made inside the UDP package, and nobody looked at the other sockets.

**Fix.** The option now lies in the package that binds addresses for the whole program, and the HTTP server uses it. So does `cot-in`, which stopped in the same way (`TestCoTInStartsWithoutOneOfItsAddresses`).

**Cost.** A mistyped `--http` address no longer stops the node. Its first line of output still names the address.
