# Several dialogs and notes of the dashboard fell short

**Found by.** A model testing the dashboard in a browser.

**How it showed.** The review reopened on its last page. "Choose at least one alarm" stayed after choosing. "Partly reset" named no alarm.
The token's dialog had no Cancel. Notes on gaps lacked a noun. On a phone, a snapshot's key was cut off.

**Cause.** Each was a state that nothing cleared, or words that were missing.

**Fix.** Each is mended. After Cancel, a button asks for the token again.

**Cost.** None.

**Test.** `test_the_review_opens_on_its_first_page`, `test_the_question_for_a_token_can_be_put_off`, and further assertions in
`tests/web/test_dashboard_resets.py`. The key was looked at in a browser 360 pixels wide, and has no test.

**Attempts that failed.** None.
