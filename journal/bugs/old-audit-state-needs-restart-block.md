# An audit state of release 0.5.0 needs a pruned restart block

**Found by** an independent test of coordinated restarts, by a model.

**Symptom.** An audit's state directory is from release 0.5.0, and the restart block is pruned. `audit --restarts` fails until it reads a copy with that header.

**Cause.** That release saved no `restart_pins`, and only a passed audit does.

**Open.** It has no test. The old state does not show whether its audit had `--restarts`. The audited block's view could replace the pruned header,
but the chain of a competing restart has such views too, and would then pass.
