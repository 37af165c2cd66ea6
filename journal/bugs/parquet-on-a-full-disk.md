# Writing Parquet to a full disk ended in a traceback

**Found by** a model testing the operator's tools.

**How it showed.** `export` and `new` ended with Polars's `ComputeError`. Nothing was lost.

**Cause.** Polars reports a failed write as an error of its own, and the commands refuse only an `OSError`.

**Fix and cost.** Exports, `new` and traces share one writer, which turns that into an `OSError`. This costs nothing.

**Test.** `test_a_parquet_file_that_does_not_fit_is_refused_in_one_line`. No attempt failed.
