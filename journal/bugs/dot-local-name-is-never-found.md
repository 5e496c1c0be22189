# A `.local` name was never found
- State: fixed
- Kind: promise
- Case: `reports/dot-local-name-is-never-found`
- Found by: an independent tester (a model)
- Test: `TestANameInDotLocalIsFoundWithNoNameServerAndNoRoute` in `test/system/paths`

**Cause.** The program is static, so it has Go's resolver, which does not do multicast DNS.

**Fix.** For such a name, `internal/base/hostname` also sends a one-shot query on every card, and takes the first answer from there or from the usual resolver. `--peer`, `--node` and `--broker` use it.

**Not chosen.** Running `getent` needs libnss-mdns, which Android lacks. A library that also answers would have to share port 5353 with avahi.

**Cost.** A `.local` name that nobody has takes 3 s to fail. It was tried against two small stand-ins, and not against avahi.
