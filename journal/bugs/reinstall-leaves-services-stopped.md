# After the package was removed and installed again, its services stayed stopped
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAReinstallStartsTheServicesAndAnUpgradeLeavesStoppedOnesAlone` in `test/packaged/units`

**How it showed.** After `apt remove` and `apt install`, the services were still enabled, but none ran until the next boot.

**Cause.** Removal stops them, and `postinst` only restarted those that were running. It is called in the same way for an upgrade.

**Fix.** `preinst` can tell the two apart, and leaves a note in `/run`. `postinst` then starts the enabled services.

**What was not chosen.** Starting them after every upgrade is shorter. But it would start a node that somebody had stopped on purpose, such as an old post, or one that awaits an import.

**Cost.** None. The test runs the scripts with stand-ins for systemd's commands.
