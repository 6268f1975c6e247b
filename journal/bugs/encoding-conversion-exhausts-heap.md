# `convert_to` decoded a whole string to validate it

- **Found by.** The seeded search of all functions, with six clients on a worker of 96 MB. It had found nothing in 1,000 statements on 256 MB.
- **Symptom.** The worker ended twice in 800 statements, each time in `convert_to` of 12 MB.
- **Cause.** The validation allocated two unreserved bytes for each byte, in one array, which the heap guard does not see in time.
- **Fix.** It decodes 1,024 characters at a time into one buffer. A comparison with a string constant, which copied it without a reservation too, now reserves the copy.
- **Cost.** None measured.
- **Test.** `EncodingConversionTest` counts the allocated bytes. Twelve single statements on small workers did not end one.
