# A listed cursor accepted another bank's hold

**Finder.** An independent test of earlier leads, by a model. The manual called it a limit.

**Symptom.** A restart reversed a listed hold of 1, and a hold of 999 got its position. `hold accept` moved 999.

**Cause.** A hold's cursor was only a position.

**Fix.** A `HoldCursor` has the tag of the incarnation that made its block. The commands and Python print it, and check it against the records.
A cursor without a tag is refused from the lowest restart height on, and the error names the tagged one.

**Cost.** Rust's `wait_for_hold` and `get_hold` take the new type. Accepting a bare `Cursor` would either stay unsafe, or compile and then fail after the first restart.

Tests: `hold_commands_refuse_a_cursor_of_a_reversed_chain`, `hold_cursor_is_refused_exactly_if_a_later_restart_replaced_its_block`.
