# A check during a change of the ID format missed debt in a CSV book

Found by three tests of the book loader, when they first declared a format.

**Symptom.** The ID `b-1`, parsed without a format, had no debt in a book that was loaded under `b-[0-9]`.

**Cause.** The search key depends on the format. A request is parsed when it arrives, and its book is loaded under the topology of a later moment.

**Fix.** A book derives the key under its own format. An ID that this format refuses fails its check.

**Test.** `request_from_before_a_change_of_the_format_misses_no_debt`.

**Cost.** Each lookup parses the ID again.
