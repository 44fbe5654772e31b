# `bulwark verify` read a whole export into memory

**Found by** an independent model tester, as a lead.

**Symptom.** The command's memory grew with the export, and it verified nothing before the end of its input.

**Cause.** Each document is parsed twice, and both parsers read one string with the whole file.

**Fix.** It reads one document's text at a time, and parses that twice.

**Test.** `a_check_is_submitted_read_and_verified_from_the_shell` verifies a pipe that stays open.

**Cost.** An error in a member has the line within its document, beside the document's number.
