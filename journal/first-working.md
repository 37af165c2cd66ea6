# The first working version

Commit 20a27db is the first at which `oddspan run` played a site on real
processes and passed an outside check. Later versions are measured against it.

It was not a plain version that was tuned afterwards. The paper model had already shown that acknowledging each
frame, or counting in every node, could not meet the targets, so it began with values in the twigs, polls and a
standing plan. The plain scheme exists beside it as `classic`.
