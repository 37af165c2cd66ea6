# Damaged frames crashed a sensor and a gateway

**Found by** `test_damaged_frames_crash_no_node`, after other changes had shifted its random draws. A real radio's integrity code keeps such frames out.

| how it showed | cause | fix | test |
|---|---|---|---|
| A sensor took a step in the past | A hail named a lane beyond the last, so its train ran into the next round | A lane is read as a remainder | `test_a_damaged_lane_puts_no_invite_beyond_its_round` |
| A gateway raised `IndexError` | A reading bore a negative address, whose home was looked up | Such an address has no home | `test_a_damaged_address_has_no_home` |

**Cost.** None.
