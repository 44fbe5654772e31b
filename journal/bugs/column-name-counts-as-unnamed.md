# A column with a name outside ASCII counted as another (SOURCE10)

**Found by** an independent model tester.

**Symptom.** With `#` in `ignored_columns`, an undeclared column of joint holders with a name in Windows-1251 was ignored, and those holders were approved.

**Cause.** Names were compared without any character that is not alphanumeric. So `#`, `%`, an empty name and every undecodable name were one.

**Fix.** A declaration ignores only case, spaces and ASCII punctuation, and the latter only in a name with a letter or digit. An undecodable byte is `\xNN`, in the error and in the declaration. `co_borrower_columns` had the same mistake.

**Cost.** A bank that declared such a column with U+FFFD, or without its other characters, must copy the name from the error.

**Test.** `declaration_covers_no_column_with_another_name`. I saw the new test fail with the fix disabled.
