"""Reading saved results where no station runs, and writing them as tables and files."""
