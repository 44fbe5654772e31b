# Two runbooks failed around an upgrade

**Found by** an independent model tester.

| Symptom | Cause | Fix |
|---|---|---|
| `resync` refused an authority's directory from before the adoption, and its error advised `adopt`, which drew a second cluster ID | It required a record of its own | Without one, it continues the newest bundle, for which it must have the CA's key |
| Under systemd, the copy for going back to the former release had no data | The changelog named only the process directories | It names `/var/lib/bulwark/` too |

**Test.** `copy_from_before_the_adoption_resyncs_only_onto_its_own_cluster` fails without the fix. The tester's script of the first passes. The second is a change of the text alone.

**Cost.** None.
