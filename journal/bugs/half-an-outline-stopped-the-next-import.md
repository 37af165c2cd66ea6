# An import that filled the disk could not be repeated

**Found by** a model testing the operator's tools.

**How it showed.** `import-toa5` into a new folder ran out of room. The repeat was refused, as the folder "has no site.toml".

**Cause.** The outline's files were put in place one by one.

**Fix.** All three are written before any takes its place. It costs nothing.

**Test.** `test_an_import_that_filled_the_disk_can_be_repeated`. No attempt failed.
