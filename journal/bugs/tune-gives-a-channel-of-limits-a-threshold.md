# `tune --from` gave a channel of limits a threshold from medians alone

**Found by** a model using the product as an engineer.

**How it showed.** It said that it lowered no threshold, and wrote one that lorries passed.

**Cause.** A missing threshold was taken for 0, where it stands for infinity.

**Fix and cost.** It writes none until rounds show that one is safe. That takes a revision with `top` first.

**Test.** `test_medians_alone_give_no_threshold_to_a_channel_that_has_none`.
