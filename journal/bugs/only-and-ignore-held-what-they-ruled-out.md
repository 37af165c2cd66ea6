# `only` and `ignore` held what they ruled out

**Found by** a model testing the feed.

**How it showed.** With the manual's declaration for Telegraf, each `cpu` metric was held for good, as it had no `fields.value`.

**Cause.** A record needed every declared key before either setting was asked.

**Fix.** They are asked first. A record that lacks the key of `only` is passed over only if it has no value either, so a misspelt key loses nothing.

**Test.** `test_only_and_ignore_pass_a_record_over_whatever_keys_it_lacks`.
