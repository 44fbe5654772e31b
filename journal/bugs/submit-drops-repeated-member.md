# `bulwark submit` checked the last of two borrowers

**Found by** an independent model tester, as a lead.

**Symptom.** A request file with `borrower_id` or an amount twice got a verdict about the last value. The API refuses the same body.

**Cause.** The command parsed the file into a map, and sent that.

**Fix.** It checks that the file is JSON, and sends its text.

**Test.** `a_check_is_submitted_read_and_verified_from_the_shell`.

**Cost.** The file's white space counts towards the body's 16 KiB.
