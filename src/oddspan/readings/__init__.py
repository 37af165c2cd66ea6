"""Users' files: CSV, Parquet and logger files, however they were saved."""
