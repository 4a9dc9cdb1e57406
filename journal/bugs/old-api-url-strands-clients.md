# A past epoch's wrong `api_url` made every new client fail

**Found by.** An independent test of the API, by a model.

**Symptom.** New clients timed out at a URL that a later epoch had corrected.

**Cause.** The client adopted the URLs of each epoch while it followed the transitions.

**Fix.** A client keeps a URL until it has polled the validators for the latest epoch, the URL fails, or 2 s have
passed.

**Rejected option.** Adopting the URLs at the target epoch lets a faulty validator name a past one.

**Test.** `new_client_ignores_the_wrong_api_url_of_a_past_epoch`.
