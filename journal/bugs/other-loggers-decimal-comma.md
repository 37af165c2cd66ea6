# One logger's decimal comma multiplied another's values by 1,000

**Found by** a model testing the feed.

**How it showed.** `605.325` was saved as 605325, with four false alarms.

**Cause.** What a logger had proved was kept by its headings alone, and then applied as if it were a setting.

**Fix.** Habits are kept for each logger, which is known by its source, header and sensors. A habit counts only as an earlier line would, so it never makes a mark group thousands.

**Cost.** None is known.

**Test.** `test_one_logger_s_decimal_comma_makes_no_thousands_of_another_s_point`, `test_one_logger_s_order_of_dates_decides_nothing_for_another`.

**Attempts that failed.** Dropping the shared habits at the upgrade [held sound records](upgrade-forgot-a-loggers-date-order.md).
