# A part of a list or map that had only NULLs became text

- **Found by.** A model that tested the system independently.
- **Symptom.** The maximum of 9, 20 and 100 was '9', because one file declared another type for a part without values.
- **Cause.** The read that finds such NULLs descended only into structs.
- **Fix.** It follows lists and maps too.
- **Test.** `regression/wrong_answers/null_member_in_list_becomes_text.py`.
