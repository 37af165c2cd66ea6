"""Commands for a cluster's named users."""

import sys
from enum import StrEnum
from typing import Annotated

import typer

from oddspan.cli.client import Token
from oddspan.cli.operate import Station
from oddspan.cli.text import printable

Name = Annotated[str, typer.Argument(help="It is saved with everything that they do.")]


class UserRole(StrEnum):
    viewer = "viewer"
    operator = "operator"
    administrator = "administrator"


def add_user(
    url: Station,
    name: Name,
    role: Annotated[
        UserRole,
        typer.Option(help="Viewers read, operators also act, and administrators also revise and add users."),
    ] = UserRole.viewer,
    token: Token = None,
) -> None:
    """Make a token for a person or a program, and print it this once."""
    from oddspan.remote import Remote

    added = Remote(url, token).add_user(name, role.value)
    print(added.token)
    told = (
        f"That is the token of {added.user.name} ({added.user.role}). It cannot be shown again.\n"
        "Every action at this cluster needs a token, on loopback too. The cluster's own is in keys/token."
    )
    print(*map(printable, told.splitlines()), sep="\n", file=sys.stderr)


def users(url: Station, token: Token = None) -> None:
    """List the users, with their roles."""
    from oddspan.remote import Remote

    listed = Remote(url, token).users()
    for user in listed:
        ended = f"; revoked {user.revoked} by {user.revoked_by}" if user.revoked else ""
        if user.lapsed and not user.revoked:
            ended = "; its token ended when a part of the log was lost"
        print(printable(f"{user.name}: {user.role}, added {user.added} by {user.added_by}{ended}"))
    if not listed:
        print("There are no users. Add one with `oddspan add-user`.")


def revoke_user(url: Station, name: Name, token: Token = None) -> None:
    """End a user's token at every station."""
    from oddspan.remote import Remote

    user = Remote(url, token).revoke_user(name)
    print(printable(f"The token of {user.name} was revoked {user.revoked} by {user.revoked_by}."))
