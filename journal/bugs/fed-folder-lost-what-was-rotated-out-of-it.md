# A fed folder lost the lines that were rotated out of it

**Found by** a model testing the feed.

**How it showed.** While the feed was stopped, logrotate moved a file into a folder beside the fed one, or the fed link `today` moved on. Six records were never judged, and nothing warned.

**Cause.** Only a file that was fed by its own name was searched for.

**Fix.** Each file of a fed folder that loses its content is searched for by the same code, in `feed/copies.py`. The spool also keeps where a fed folder really was, and which copies are yet to be read.

**Cost.** A file that is replaced in a fed folder has the nearby folders listed, as a fed file's always had.

**Test.** `test_lines_that_were_rotated_out_of_a_fed_folder_are_found`, `test_the_folders_that_a_fed_link_has_left_are_read_to_their_end`.
