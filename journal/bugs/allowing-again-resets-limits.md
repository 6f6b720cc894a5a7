# Changing one limit of an invite key reset the others
- Rows: new
- Scripts: regions-step-resets-invite-key
- Tests: its scripts
- State: mended
- Cost: `--add-inviter` alone no longer renews a term that still runs

**Found** by a model that upgraded a network by the changelog. Its step for regions cut a key of 500 places to 20, and made its term and quota larger.

**Cause.** `--add-inviter` for a key that was already allowed took the default of each flag that was not given. The release did so too, but only the new step made it likely.

**Fix.** A limit that is not given stays as it is. Telling operators to repeat all limits would have been a warning, and no fix.
