# A later payment hides the payment of a dated row

**Found by** an independent test of the duplicate check, by a model.

**Symptom.** A dated row is paid again if an equal payment follows the year from its date, and precedes the window.

**Cause.** The search returned only the latest equal payment, and then discarded it for its time.

**Fix.** The search is repeated without the payments that no row is compared with.

**Open.** By its code, the search for single transfers without a reference also keeps only one equal transfer.

**Test.** `refuses_a_dated_row_although_an_equal_payment_follows_its_year`.
