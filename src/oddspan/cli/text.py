"""Text for a terminal."""


def printable(text: str) -> str:
    """A name must not be able to send commands to the terminal."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)
