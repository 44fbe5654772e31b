# Journal

Each file records one design decision: the problem, the options that were tried, and the reason for the choice. [`bugs/`](bugs) has one file for each bug.
