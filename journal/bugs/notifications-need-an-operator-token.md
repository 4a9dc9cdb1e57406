# `feed --format camt.054` failed with a bank's credentials

**Finder.** An independent test of the payment files, by a model.

**Symptom.** The manual's command failed with `forbidden`. The operator token of a development network hid that.

**Cause.** The configured participant filtered the output, but the request named none.

**Fix.** The request names that participant. Its notifications now also come from its proven feed.

Test: `pays_a_message_once_and_reports_it`.
