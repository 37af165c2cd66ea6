"""How a gateway shapes, schedules, repairs and rotates its tree. `router.Router` is the way in."""
