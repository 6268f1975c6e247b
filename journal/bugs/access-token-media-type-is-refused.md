# A token of type `application/at+jwt` was refused

**Found by.** A model that tested security independently. The finder's script is `access_token_media_type_is_refused.py`.

**Symptom.** A valid token got "no key of --token-keys has signed it".

**Cause.** Only the short spellings of two types were accepted, and a refused type counted as another key's signature.

**Fix.** `JWT`, `JOSE` and `at+jwt` are accepted in any case, with or without `application/`. The refusal of another type names the header.

**Cost.** None known; not measured.

**Test.** `TokenVerifierTest.acceptsEachSpellingOfItsMediaTypes`
