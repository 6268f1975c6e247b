# The test of a restored working directory failed now and then

- **Found by.** CI, once.
- **Symptom.** `restored_working_directory_keeps_removed_user.py` ended with the verdict `ERROR`. CI's summary did not repeat the script's output, which was lost.
- **Cause.** The script signed in and sent a statement until the sign-in was refused. If the node read the removal between the two, it rightly ended the session, and the script raised that error. A pause of 0.6 s there gives the same verdict; without the lost output, another cause is not ruled out.
- **Fix.** The script only signs in, and still demands 28P01 within 5 s. `run_scripts.py` prints the output of each unexpected verdict at its end.
- **Cost.** None.
- **Test.** The script passes with that pause, and with 4 s between the move and the restore of the directory. It fails on commit afe598a6.
