# TOOL8 to TOOL10: the dashboard claimed what it had not seen

**Found by** an independent model tester.

**Symptom.** It said "No process is down" beside a dead archive, and labelled seconds of data "last minute". During an outage its banner changed every second, and at 320 px the table of outcomes left its card.

**Cause.** No status has the archives' state. The labels were constant. The banner named the polled agent, which rotates. The rows' labels could not wrap.

**Fix.** The banner names the roles that it covers, and no agent. The labels give the period that the figures cover. The rows' labels wrap. A dead archive still shows only in its metrics and alerts.

**Test.** `test_new_dashboard_names_its_period_and_fits_a_narrow_screen` and `test_banner_stays_unchanged_during_an_outage`, which failed before the fix.
