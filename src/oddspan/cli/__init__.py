"""The `oddspan` command."""
