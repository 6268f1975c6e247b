# Ctrl+C did not stop `cluster start`

- **Found by.** A model that tested the system independently.
- **Symptom.** After SIGINT to the foreground process group, the command went on to start all nodes and printed their addresses.
- **Cause.** `bin/sluice` runs the command under `setsid`, so that the nodes share a session of their own. The terminal's signals do not reach that session.
- **Fix.** `setsid` always forks, and its waiting parent stays in the terminal's group. The command gets SIGTERM when that parent ends, for whatever reason. Nodes that have started stay until `cluster stop`.
- **Test.** `regression/operation/interrupted_launch_keeps_running.py`, as a shell's job and within a script.
