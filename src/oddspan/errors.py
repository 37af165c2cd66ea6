"""Two families of errors: the user's, which are shown, and a peer's, which are dropped."""


class UserError(Exception):
    """Bad input or a refused command. The message names the cause and is shown without a traceback."""


class LastingError(UserError):
    """A process refuses its own data, and will do so at every start until someone has acted."""


class DecodeError(Exception):
    """Bytes from a peer that are not a valid message."""
