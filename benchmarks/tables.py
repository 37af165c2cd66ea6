"""Markdown for the docs."""


def print_table(rows):
    """`rows` are dictionaries with the same keys, which head the columns."""
    head = list(rows[0])
    for cells in (head, ["---"] * len(head), *(row.values() for row in rows)):
        print("| " + " | ".join(map(str, cells)) + " |")
    print(flush=True)
