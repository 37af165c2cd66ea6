# `verdict()` rounded 32-bit floats otherwise than a Parquet file's

**Found by** a model reading the commands.

**How it showed.** A value halfway between two steps, such as 0.05 at a resolution of 0.1, went to the other step than in the mesh.

**Cause.** The array was widened with its binary error, while a file's float stands for the decimal that it prints as.

**Fix.** With a resolution, the array is read by its decimals too.

**Cost.** None.

**Test.** `test_the_verdict_reads_narrow_floats_as_a_parquet_file_does`.

**Attempts that failed.** None.
